package workload

// Kind is the type of a call that a bot makes.
type Kind uint8

// The kinds of actions, of reads, and of the calls that bring a player online outside the mix.
const (
	Loot Kind = iota + 1
	PlaceOrder
	CancelOrder
	Trade
	Craft
	Consume
	Kill
	Restack
	Transfer
	TakeFromWreck
	Jump
	Claim
	Sell
	Buy
	Withdraw
	Drain
	PayTwo
	MoveContainer
	AmendOrder
	// LoginOrLogout appears in a mix. Each call is then a Login or a Logout.
	LoginOrLogout
	Login
	Logout

	ReadWallet
	ReadBookDepth
	ReadInventoryPage
	ReadOpenOrders
	ReadHistoryPage
	ReadNextPage
	ReadItem
	ReadTradeParties
	// ReadLoginInventory follows every login, in addition to the read mix.
	ReadLoginInventory
	// ReadDrainBalance precedes every Drain.
	ReadDrainBalance

	// SetupCheckout and SetupCall precede the run.
	SetupCheckout
	SetupCall
	// ReclaimCheckout and ReclaimInventory bring back a player whose instance failed.
	ReclaimCheckout
	ReclaimInventory
	// Notification and NotificationGap are not calls. The latency of a Notification runs from its commit timestamp.
	Notification
	NotificationGap

	// KindCount is above every Kind.
	KindCount
)

var kindNames = [KindCount]string{
	Loot: "loot", PlaceOrder: "place_order", CancelOrder: "cancel_order", Trade: "trade", Craft: "craft",
	Consume: "consume", Kill: "kill", Restack: "restack", Transfer: "transfer", TakeFromWreck: "take_from_wreck",
	Jump: "jump", Claim: "claim", Sell: "sell", Buy: "buy", Withdraw: "withdraw",
	Drain: "drain", PayTwo: "pay_two", MoveContainer: "move_container", AmendOrder: "amend_order",
	LoginOrLogout: "login_or_logout", Login: "login", Logout: "logout",
	ReadWallet: "wallet", ReadBookDepth: "book_depth", ReadInventoryPage: "inventory_page",
	ReadOpenOrders: "open_orders", ReadHistoryPage: "history_page", ReadItem: "get_item",
	ReadTradeParties: "trade_parties", ReadLoginInventory: "login_inventory",
	ReadNextPage: "next_page", ReadDrainBalance: "drain_balance",
	SetupCheckout: "setup_checkout", SetupCall: "setup_call",
	ReclaimCheckout: "reclaim_checkout", ReclaimInventory: "reclaim_inventory",
	Notification: "notification", NotificationGap: "notification_gap",
}

// The names that a mix and a read mix may use.
var (
	actionNames = kindNames[Loot : LoginOrLogout+1]
	readNames   = kindNames[ReadWallet : ReadTradeParties+1]
)

func (k Kind) String() string { return kindNames[k] }

// IsAction reports whether calls of this kind count as actions.
func (k Kind) IsAction() bool { return Loot <= k && k <= Logout }

// IsRead reports whether calls of this kind count as reads.
func (k Kind) IsRead() bool { return ReadWallet <= k && k <= ReadDrainBalance }

// NewMixSampler returns a sampler of Kind values with the weights of mix.
func NewMixSampler(mix map[string]float64) *WeightedSampler {
	weights := make([]float64, KindCount)
	for kind, name := range kindNames {
		weights[kind] = mix[name]
	}
	return NewWeightedSampler(weights)
}

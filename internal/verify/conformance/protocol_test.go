package conformance

// A driver reads commands from its standard input, and writes replies and events to its standard output. Each is a
// message in JSON, on a line of its own. It exits with status 0 at the end of its input.
//
//	Command          Arguments                                      Reply
//	connect          Options                                        once it is connected
//	submit           Request, MetadataBytes                         the result; through the session, if there is one
//	resolve          Request, the action of a result                the result of the SDK's way to settle it
//	flush, close
//	get_address                                                     Address
//	open_session     Account, TimeoutMs, Subscribes, IDs,           once it is open: IDs of the unconfirmed shards
//	                 AcceptsPartialFence
//	close_session                                                   once it is closed
//	list_items       Account, ItemType                              IDs of the items
//	list_provenance  Request, a GetProvenance                       IDs of the transactions
//	build_requests                                                  Requests
//	build_contract_offers                                           Requests of the builders that succeed
//	build_contract_steps  Account (an escrow), IDs (one contract)   the same for its later steps, once it has read it
//	measure_cpu      Account, TickCount, CallCount                  CPUMicroseconds of the process, after that many ticks of 20 ms
//	                                                                that each grant 1 to CallCount accounts from Account on
//
//	Event            Fields
//	lease_lost       Account, Epoch
//	revoked          Code
//	notification     Response, a Notification
//	gap              IDs: those accounts of open_session's IDs that are in the gap
type message struct {
	// ID is copied from a command to its reply. It is 0 in an event.
	ID    uint64 `json:"id,omitempty"`
	Name  string `json:"name,omitempty"`
	Error string `json:"error,omitempty"`

	Options    *clientOptions `json:"options,omitempty"`
	Address    string         `json:"address,omitempty"`
	Account    uint64         `json:"account,omitempty"`
	Epoch      uint64         `json:"epoch,omitempty"`
	TimeoutMs  int            `json:"timeout_ms,omitempty"`
	Subscribes bool           `json:"subscribes,omitempty"`
	Code       int32          `json:"code,omitempty"`
	IDs        []uint64       `json:"ids,omitempty"`
	ItemType   uint32         `json:"item_type,omitempty"`

	AcceptsPartialFence bool `json:"accepts_partial_fence,omitempty"`

	Outcome      string `json:"outcome,omitempty"`
	AttemptCount int    `json:"attempt_count,omitempty"`
	// In a result, Request has its request ID and its session.
	Request  []byte `json:"request,omitempty"`
	Response []byte `json:"response,omitempty"`
	// MetadataBytes makes the driver set a transaction's metadata to makeMetadata of it, and omit Request from the result.
	// Under a sanitizer, a driver takes seconds for each megabyte of JSON.
	MetadataBytes int `json:"metadata_bytes,omitempty"`

	TickCount       int   `json:"tick_count,omitempty"`
	CallCount       int   `json:"call_count,omitempty"`
	CPUMicroseconds int64 `json:"cpu_microseconds,omitempty"`

	Requests map[string][]byte `json:"requests,omitempty"`
}

func makeMetadata(byteCount int) []byte {
	metadata := make([]byte, byteCount)
	for index := range metadata {
		metadata[index] = byte(index % 251)
	}
	return metadata
}

// clientOptions has the SDK's default wherever a field is zero.
type clientOptions struct {
	CredentialsPath   string `json:"credentials_path"`
	PreferredAddress  string `json:"preferred_address,omitempty"`
	DisableRouting    bool   `json:"disable_routing,omitempty"`
	FailoverTimeoutMs int    `json:"failover_timeout_ms,omitempty"`
	MaxPendingCount   int    `json:"max_pending_count,omitempty"`
	RequestTimeoutMs  int    `json:"request_timeout_ms,omitempty"`
	MaxAttemptCount   int    `json:"max_attempt_count,omitempty"`
}

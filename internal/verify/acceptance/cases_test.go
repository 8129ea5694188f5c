package acceptance

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

// raceRoundCount is how often a case repeats a race, so that both orders are likely to occur.
const raceRoundCount = 10

func TestKnownDuplicationsOnHealthyCluster(t *testing.T) {
	runCases(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), true, []testCase{
		{"delayed_commit_under_old_epoch", testDelayedCommitUnderOldEpoch},
		{"request_from_first_visit", testRequestFromFirstVisit},
		{"lease_of_another_instance", testLeaseOfAnotherInstance},
		{"support_moves_checked_out_item", testSupportMovesCheckedOutItem},
		{"lease_holder_dies", testLeaseHolderDies},
		{"lease_superseded_while_queued", testLeaseSupersededWhileQueued},
		{"nonpositive_amounts", testNonpositiveAmounts},
		{"self_dealing", testSelfDealing},
		{"item_used_twice", testItemUsedTwice},
		{"container_cycle", testContainerCycle},
		{"container_with_contents", testContainerWithContents},
		{"stack_split_before_trade", testStackSplitBeforeTrade},
		{"contents_change_before_trade", testContentsChangeBeforeTrade},
		{"contents_change_races_with_trade", testContentsChangeRacesWithTrade},
		{"cargo_enters_checked_out_ship", testCargoEntersCheckedOutShip},
		{"attributes_change_before_trade", testAttributesChangeBeforeTrade},
		{"claims_race", testClaimsRace},
		{"craft_races_with_transfer", testCraftRacesWithTransfer},
		{"debits_race_on_one_balance", testDebitsRaceOnOneBalance},
		{"order_value_overflow", testOrderValueOverflow},
		{"fill_overflows_wallet", testFillOverflowsWallet},
		{"cancel_races_with_fill", testCancelRacesWithFill},
		{"execution_at_resting_price", testExecutionAtRestingPrice},
		{"fill_or_kill", testFillOrKill},
		{"book_fees", testBookFees},
		{"delivery_container", testDeliveryContainer},
		{"large_balance_through_json", testLargeBalanceThroughJSON},
		{"dropped_replies", testDroppedReplies},
		{"equal_timestamps", testEqualTimestamps},
		{"pages_during_trades", testPagesDuringTrades},
		{"refused_request_never_appears", testRefusedRequestNeverAppears},
	})
}

func TestKnownDuplicationsDuringFaults(t *testing.T) {
	runCases(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount, EnableProxies: true}), false, []testCase{
		{"retry_returns_original_result", testRetryReturnsOriginalResult},
		{"rejection_survives_failover", testRejectionSurvivesFailover},
		{"crash_during_kill_expiry_and_settlement", testCrashDuringKillExpiryAndSettlement},
		{"crash_before_applied_index_is_stored", testCrashBeforeAppliedIndexIsStored},
		{"deposed_leader_is_asked_to_read", testDeposedLeaderIsAskedToRead},
		{"membership_change_under_load", testMembershipChangeUnderLoad},
		{"revoked_credential_stays_revoked", testRevokedCredentialStaysRevoked},
	})
}

package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

func newPeer(state State, signal Signal, delay time.Duration) peerView {
	view := peerView{hasReport: true, state: state}
	view.delays[signal] = delay
	return view
}

func newPeers(signal Signal, delays ...time.Duration) (peers []peerView) {
	for _, delay := range delays {
		peers = append(peers, newPeer(StateNormal, signal, delay))
	}
	return peers
}

func TestOutlierNeedsMajorityOfFarBetterPeers(t *testing.T) {
	fast, slow, probation := newPeer(StateNormal, SyncTime, ms), newPeer(StateSlow, SyncTime, ms), newPeer(StateProbation, SyncTime, ms)
	for _, test := range []struct {
		name      string
		delay     time.Duration
		peers     []peerView
		isOutlier bool
	}{
		{"one of three", 30 * ms, newPeers(SyncTime, ms, 2*ms), true},
		{"two of three", 30 * ms, newPeers(SyncTime, ms, 30*ms), false},
		{"three of six", 30 * ms, newPeers(SyncTime, ms, 30*ms, ms, 30*ms, ms), true},
		{"four of six", 30 * ms, newPeers(SyncTime, ms, 30*ms, 30*ms, 30*ms, ms), false},
		{"all are slow", 290 * ms, newPeers(SyncTime, 100*ms, 100*ms), false},
		{"high ratio of short delays", 10 * ms, newPeers(SyncTime, ms/10, ms/10), false},
		{"no peer", time.Second, nil, false},
		{"silent peer", 30 * ms, []peerView{fast, {}}, false},
		{"peer that is fast only without its work", 30 * ms, []peerView{fast, slow}, false},
		{"peer on probation", 30 * ms, []peerView{fast, probation}, true},
	} {
		if outlier, isOutlier := findOutlier(Delays{SyncTime: test.delay}, test.peers); isOutlier != test.isOutlier {
			t.Errorf("%s: findOutlier returned %+v and %t, expected %t", test.name, outlier, isOutlier, test.isOutlier)
		}
	}
}

func TestOutlierNamesItsSignal(t *testing.T) {
	for signal := range Signal(SignalCount) {
		var own Delays
		own[signal] = 80 * ms
		expected := Outlier{signal, 80 * ms, 2 * ms}
		if outlier, _ := findOutlier(own, newPeers(signal, 3*ms, ms, 2*ms)); outlier != expected {
			t.Errorf("%v: the outlier is %+v, expected %+v", signal, outlier, expected)
		}
	}
}

var (
	fastPeers  = newPeers(SchedulingDelay, ms, ms)
	slowDelays = Delays{SchedulingDelay: 80 * ms}
)

// runUntil adds equal windows until the verdict's IsSlow equals isSlow, and returns their duration, or an hour.
func (j *judge) runUntil(isSlow bool, own Delays, peers []peerView) (elapsed time.Duration) {
	for ; j.verdict.IsSlow() != isSlow && elapsed < time.Hour; elapsed += windowDuration {
		j.addWindow(windowDuration, own, peers)
	}
	return elapsed
}

func TestTwoLongPausesGiveNoVerdict(t *testing.T) {
	var j judge
	for range 2 {
		j.addWindow(time.Minute, Delays{SchedulingDelay: time.Minute}, fastPeers)
	}
	if j.verdict.IsSlow() {
		t.Errorf("the verdict is %+v, expected none", j.verdict)
	}
}

func TestHoldGrowsWithEachRelapse(t *testing.T) {
	var j judge
	var holdTimes []time.Duration
	relapse := func() {
		if elapsed := j.runUntil(true, slowDelays, fastPeers); elapsed != slowEvidence {
			t.Fatalf("the verdict took %v, expected %v", elapsed, slowEvidence)
		}
		holdTimes = append(holdTimes, j.runUntil(false, Delays{}, fastPeers))
	}
	for range 5 {
		relapse()
	}
	j.runUntil(true, Delays{}, fastPeers)
	relapse()
	if expected := []time.Duration{9 * time.Second, 36 * time.Second, 144 * time.Second, maxHoldTime, maxHoldTime, 9 * time.Second}; !slices.Equal(holdTimes, expected) {
		t.Errorf("the hold times are %v, expected %v", holdTimes, expected)
	}
}

func TestNodeMatchesPeersAfterOneNormalSecondAmongThem(t *testing.T) {
	var j judge
	for _, interrupt := range []func(){
		func() {},
		func() { j.addWindow(windowDuration, slowDelays, fastPeers) },
		func() { j.addWindow(windowDuration, Delays{}, make([]peerView, 2)) },
	} {
		interrupt()
		for elapsed := time.Duration(0); elapsed < minMatchTime; elapsed += windowDuration {
			if j.verdict.MatchesPeers {
				t.Fatalf("the node matches its peers after %v, expected %v", elapsed, minMatchTime)
			}
			j.addWindow(windowDuration, Delays{}, fastPeers)
		}
		if !j.verdict.MatchesPeers {
			t.Fatalf("the node does not match its peers after %v", minMatchTime)
		}
	}
}

func TestVerdictLastsAsLongAsItsCause(t *testing.T) {
	var j judge
	j.runUntil(true, slowDelays, fastPeers)
	if elapsed := j.runUntil(false, slowDelays, fastPeers); elapsed != time.Hour {
		t.Errorf("the node returned after %v although it was slow", elapsed)
	}
	if elapsed := j.runUntil(false, slowDelays, newPeers(SchedulingDelay, 80*ms, 80*ms)); elapsed != minHoldTime {
		t.Errorf("the node returned %v after its peers had become as slow, expected %v", elapsed, minHoldTime)
	}
}

func TestNodeOnProbationReturnsWhenItIsNeeded(t *testing.T) {
	var j judge
	j.runUntil(true, slowDelays, fastPeers)
	j.runUntil(false, Delays{}, fastPeers)
	j.runUntil(true, slowDelays, fastPeers)
	if elapsed := j.runUntil(false, Delays{}, []peerView{fastPeers[0], {}}); elapsed != minHoldTime {
		t.Errorf("the node returned after %v beside a silent peer, expected %v", elapsed, minHoldTime)
	}
}

// Each of six nodes draws every delay of every window from one exponential distribution, for an hour.
func TestEquallyBusyNodesGetNoVerdict(t *testing.T) {
	for _, mean := range []time.Duration{2 * ms, 20 * ms, 200 * ms} {
		random := rand.New(rand.NewPCG(1, uint64(mean)))
		var judges [6]judge
		var histories [len(judges)]delayHistory
		views := make([]peerView, len(judges))
		for window := range int(time.Hour / windowDuration) {
			for node := range judges {
				own := Delays{SchedulingDelay: time.Duration(random.ExpFloat64() * float64(mean))}
				histories[node].add(own)
				views[node] = peerView{hasReport: window >= historyWindowCount, delays: histories[node].computeTypical()}
				if judges[node].addWindow(windowDuration, own, slices.Delete(slices.Clone(views), node, node+1)); judges[node].verdict.IsSlow() {
					t.Fatalf("mean %v: node %d has the verdict %+v in window %d", mean, node, judges[node].verdict, window)
				}
			}
		}
	}
}

func TestHoldOutlastsTheIntervalsOfAnIntermittentFault(t *testing.T) {
	var j judge
	j.runUntil(true, slowDelays, fastPeers)
	for _, interval := range []time.Duration{4 * time.Second, 12 * time.Second, 6 * time.Second} {
		for elapsed := time.Duration(0); elapsed < interval+slowEvidence; elapsed += windowDuration {
			own := Delays{}
			if elapsed >= interval {
				own = slowDelays
			}
			if j.addWindow(windowDuration, own, fastPeers); !j.verdict.IsSlow() {
				t.Fatalf("the node returned %v into an interval of %v", elapsed, interval)
			}
		}
	}
	if elapsed := j.runUntil(false, Delays{}, fastPeers); elapsed < 48*time.Second || elapsed > 50*time.Second {
		t.Errorf("the node returned after %v, expected four times the longest interval of 12 s", elapsed)
	}
}

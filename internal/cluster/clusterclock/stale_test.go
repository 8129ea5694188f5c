package clusterclock

import (
	"testing"
	"time"
)

// At no instant is more than one clock wrong, but the server reads a frame that was written 10 s earlier.
func TestDelayedSampleDoesNotJoinALaterWrongClock(t *testing.T) {
	const day = 24 * time.Hour
	for seed := range uint64(20) {
		c := newTestCluster(t, seed, 3)
		c.startNodes(0, 3)
		c.RunFor(2 * time.Second)
		c.nodes[1].JumpClock(day)
		c.nodes[0].Pause()
		c.RunFor(1500 * time.Millisecond)
		c.nodes[1].JumpClock(-day)
		c.nodes[1].Pause()
		c.RunFor(2 * SampleLifetime)
		c.nodes[0].JumpClock(day)
		c.nodes[0].Resume()
		c.runChecked(2*SampleLifetime, 0, MaxError)
	}
}

// suspendFirstServer stops node 1 and its monotonic clock for a minute, and loses the frames that are sent to it meanwhile.
func suspendFirstServer(t *testing.T, seed uint64, runMeanwhile func(*testCluster)) (c *testCluster, server *Clock) {
	c = newTestCluster(t, seed, 5)
	suspendedTime := c.startNode(0)
	c.startNodes(1, 5)
	c.RunFor(3 * time.Second)
	c.Partition(c.nodes[0].ID())
	c.nodes[0].Pause()
	server, c.clocks[0] = c.clocks[0], nil
	c.RunFor(time.Minute / 2)
	runMeanwhile(c)
	c.RunFor(time.Minute / 2)
	*suspendedTime = time.Minute
	c.Heal()
	c.nodes[0].Resume()
	return c, server
}

func TestServerThatLostFramesInASuspendDoesNotSetOthersBack(t *testing.T) {
	for name, runMeanwhile := range map[string]func(*testCluster){
		"no restart":      func(*testCluster) {},
		"a node restarts": func(c *testCluster) { c.startNode(4) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) {
				c, server := suspendFirstServer(t, seed, runMeanwhile)
				c.runChecked(SampleLifetime, 0, MaxError)
				c.clocks[0] = server
				c.runChecked(time.Second, 0, 20*time.Millisecond)
			}
		})
	}
}

func TestStartingNodeDoesNotTakeTheTimeOfAServerThatKnowsOfItsSuspend(t *testing.T) {
	c, server := suspendFirstServer(t, 1, func(*testCluster) {})
	if !c.RunUntil(func() bool { return !server.estimate.hasOrigin }, 2*pollInterval) {
		t.Fatal("the server has not detected its suspend")
	}
	for index := 1; index < 5; index++ {
		c.stopNode(index)
	}
	c.startNode(4)
	c.runChecked(SampleLifetime, 0, MaxError)
	c.startNodes(1, 4)
	c.runChecked(SampleLifetime, 0, MaxError)
	c.checkKnown(true)
}

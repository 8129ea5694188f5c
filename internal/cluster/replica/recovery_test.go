package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestClusterRestartsWithEveryAcknowledgedValue(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		c := newTestCluster(t, 1, voterCount, voterCount)
		for range 4 {
			c.writeValues(70)
			c.cutPower(c.nodes...)
			c.startNodes(c.nodes...)
		}
		c.writeValues(1)
		c.waitUntilReplicated(c.nodes...)
	}
}

func TestKilledNodeVotesWithoutProbes(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	for _, n := range c.nodes {
		n.Kill()
	}
	c.startNodes(c.nodes[1:]...)
	c.writeValues(1)
}

func TestRebootedNodeStaysSuspectUntilAnOperatorConfirms(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	suspect := c.nodes[2]
	c.cutPower(c.nodes[0], suspect)
	c.startNodes(suspect)
	c.RunFor(time.Second)
	// The second start finds a recorded position, which must not clear the mark.
	suspect.Kill()
	c.startNodes(suspect)
	c.expectNoLeader(10*time.Second, c.nodes...)
	if status := suspect.getStatus(); status.State != StateSuspect || !slices.Equal(status.AwaitedProbes, []ID{InitialID(1)}) {
		t.Fatalf("status %+v, expected a suspect replica that awaits 1.1", status)
	}
	suspect.host.ConfirmDisk()
	c.writeValues(1)
}

// With one voter of five dead, the others reboot in turn, each with an old disk. A second voter then dies.
func TestSuspectReplicaRecoversUnderItsIDIfAVoterStaysSilent(t *testing.T) {
	c := newTestCluster(t, 1, 5, 5)
	c.cutPower(c.nodes[4])
	for _, n := range c.nodes[:4] {
		image := n.Disk().SaveImage()
		c.writeValues(3)
		c.cutPower(n)
		n.Disk().RestoreImage(image)
		c.startNodes(n)
		c.waitUntil("the replica has caught up", func() bool {
			return n.machines[testGroup] != nil && slices.Equal(n.machines[testGroup].getValues(), c.acknowledged)
		})
		if id := n.getStatus().Replica; id != InitialID(n.ID()) {
			t.Fatalf("node %d has replica %s, expected its initial ID", n.ID(), id)
		}
	}
	c.cutPower(c.waitForLeader(c.nodes...))
	c.writeValues(1)
}

func TestSuspectReplicaKeepsItsVoteForAnOperatorToConfirm(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	silent, suspect := c.nodes[1], c.nodes[2]
	c.cutPower(suspect)
	c.BlockLink(silent.ID(), suspect.ID())
	c.startNodes(suspect)
	if c.RunUntil(func() bool { return suspect.getStatus().Replica != InitialID(3) }, time.Minute) {
		t.Fatalf("status %+v, expected replica 3.1 to stay", suspect.getStatus())
	}
	c.cutPower(silent)
	suspect.host.ConfirmDisk()
	c.writeValues(1)
}

func TestSuspectReplicaRecoversAfterAllVotersThatItKnowsWereReplaced(t *testing.T) {
	c := newTestCluster(t, 1, 5, 3)
	n := c.nodes[2]
	image := n.Disk().SaveImage()
	c.setPlacement(3, 4, 5)
	c.waitUntilReplicated(c.nodes[2:]...)
	c.cutPower(c.nodes[:3]...)
	n.Disk().RestoreImage(image)
	c.startNodes(n)
	c.writeValues(1)
	c.waitUntilReplicated(c.nodes[2:]...)
}

// TestForgetfulReplicasElectNoLaggingLeader commits values on a bare quorum, makes all its followers forget
// them, and cuts the leader off. Raft alone would now elect a replica without those values.
func TestForgetfulReplicasElectNoLaggingLeader(t *testing.T) {
	for _, test := range []struct {
		name                string
		voterCount          int
		isWiped, isRebooted bool
	}{
		{name: "empty disk", voterCount: 3, isWiped: true, isRebooted: true},
		{name: "old disk", voterCount: 3},
		{name: "old disk and reboot", voterCount: 3, isRebooted: true},
		{name: "two old disks and reboots", voterCount: 5, isRebooted: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t, 1, test.voterCount, test.voterCount)
			quorumSize := test.voterCount/2 + 1
			forgetful, lagging := c.nodes[1:quorumSize], c.nodes[quorumSize:]
			var restoreDisks []func()
			for index, n := range forgetful {
				lagging[index].Kill()
				image := n.Disk().SaveImage()
				restoreDisks = append(restoreDisks, func() { n.Disk().RestoreImage(image) })
			}
			c.writeValues(5)
			c.Partition(1)
			for index, n := range forgetful {
				if n.Kill(); test.isRebooted {
					c.cutPower(n)
				}
				if restoreDisks[index](); test.isWiped {
					n.Disk().Wipe()
				}
			}
			c.startNodes(c.nodes[1:]...)
			c.expectNoLeader(10*time.Second, c.nodes[1:]...)
			c.Heal()
			c.writeValues(1)
			c.waitUntilReplicated(c.nodes...)
		})
	}
}

func TestRecoveredReplicaVotesForNoLogBelowItsFloor(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	forgetful, lagging := c.nodes[1], c.nodes[2]
	image := forgetful.Disk().SaveImage()
	lagging.Kill()
	c.writeValues(5)
	c.cutPower(forgetful)
	forgetful.Disk().RestoreImage(image)
	// With a full disk, the only replica that has the values answers probes but does not campaign at once.
	c.nodes[0].Disk().SetFull(true)
	c.RunFor(time.Second)
	c.startNodes(forgetful, lagging)
	c.waitUntil("the replica has recovered", func() bool { return forgetful.getStatus().IsBelowFloor })
	c.Partition(1)
	c.expectNoLeader(10*time.Second, c.nodes...)
	c.Heal()
	c.nodes[0].Disk().SetFull(false)
	c.writeValues(1)
	c.waitUntilReplicated(c.nodes...)
}

func TestCorruptReplicaIsRebuiltAndKeptUntilThen(t *testing.T) {
	restartWith := func(damage func(n *testNode) error) func(*testCluster, *testNode) error {
		return func(c *testCluster, n *testNode) error {
			n.Kill()
			defer c.startNodes(n)
			return damage(n)
		}
	}
	const machineDirectory = testDirectory + "/replicas/1-100000001-0"
	for name, corrupt := range map[string]func(c *testCluster, n *testNode) error{
		"log": restartWith(func(n *testNode) error {
			return n.Disk().FlipBit(testDirectory+"/wal/"+n.listFiles(logDirectoryName)[0], 50)
		}),
		"checkpoint":      restartWith(func(n *testNode) error { return n.Disk().FlipBit(getListPath(machineDirectory), 0) }),
		"lost checkpoint": restartWith(func(n *testNode) error { return n.Disk().Files().Remove(getListPath(machineDirectory)) }),
		"reported by the machine": func(_ *testCluster, n *testNode) error {
			n.machines[testGroup].group.ReportCorruption(errors.New("wrong block checksum"))
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			damaged := c.nodes[0]
			c.writeValues(200)
			c.RunFor(time.Second)
			if err := corrupt(c, damaged); err != nil {
				t.Fatal(err)
			}
			c.waitUntil("the old directory is deleted", func() bool {
				_, err := damaged.Disk().Files().Stat(machineDirectory)
				return err != nil
			})
			if g := damaged.host.groupsByID[testGroup]; g == nil || (g.replica == InitialID(1)) == (name == "log") || g.applier == nil || !g.configuration.hasVoter(g.replica) {
				t.Fatalf("status %+v when the old directory went, expected a voter with a machine, and a new ID only for a new log", damaged.getStatus())
			}
			c.writeValues(1)
			c.waitUntilReplicated(c.nodes...)
			if names := damaged.listFiles(""); strings.Contains(strings.Join(names, " "), setAsideLogPrefix) {
				t.Fatalf("files %q, expected no log that is set aside", names)
			}
		})
	}
}

func TestDirectoryOfAnotherNodeIsRefused(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.nodes[0].Kill()
	process := c.nodes[0].Start()
	_, err := OpenHost(HostOptions{NodeID: 2, Runtime: process, Network: process, FS: process.FS(), Directory: testDirectory})
	if err == nil || !strings.Contains(err.Error(), "belongs to node 1, expected node 2") {
		t.Fatalf("OpenHost returned %v, expected an error that names both nodes", err)
	}
}

func TestOutdatedPositionRecordMakesReplicasSuspectAndKeepsThem(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	n, outdated := c.nodes[0], c.nodes[0].positions
	c.cutPower(n)
	c.startNodes(n)
	c.writeValues(1)
	n.Kill()
	n.positions = outdated
	c.startNodes(n)
	if !n.host.groups[0].isSuspect {
		t.Fatal("the replica is trusted, expected it to be suspect")
	}
	c.writeValues(1)
}

func TestLogThatWasSetAsideCanBePutBack(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	n := c.nodes[0]
	image, expectedValues := n.Disk().SaveImage(), c.acknowledged
	c.writeValues(1)
	n.Kill()
	n.Disk().RestoreImage(image)
	c.startNodes(n)
	c.expectNoLeader(time.Second, n)
	c.cutPower(n)
	files, names := n.Disk().Files(), n.listFiles("")
	logPath := files.PathJoin(testDirectory, logDirectoryName)
	if err := errors.Join(files.RemoveAll(logPath), files.Rename(files.PathJoin(testDirectory, names[len(names)-1]), logPath)); err != nil {
		t.Fatal(err)
	}
	c.startNodes(n)
	c.acknowledged = expectedValues
	c.waitUntilReplicated(n)
}

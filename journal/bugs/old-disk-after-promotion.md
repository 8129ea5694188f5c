# An old disk after a promotion lost acknowledged actions

**Found by** an independent tester (a model) of membership changes, on real processes, in 8 of 8 runs.

**How it showed.** Of three replicas, one was rebuilt as N. The follower F stored N's promotion, and was killed before it learned of the commit. The leader L and N
acknowledged 20 mints. L then returned from an older image, together with F. Both recovered and committed new entries, and the mints were gone without an error.

**Cause.** L probed the voters of the newest *committed* configuration that a reply named: L and F. The promotion from two voters to three was a single entry,
so L and N were a quorum whose only member in that configuration was L itself. Raft needs the quorums of neighbouring configurations only to intersect.
Recovery needs an intact replica in the intersection. From four voters to five it takes two old disks.

The removal of one voter of three or five has the mirror image of the fault: the quorum is L and the removed voter, whom L no longer asks. The leader removes only a voter that
its node denies having, so that voter must also come back. The model finds it; it was not reproduced on processes.

## Why nothing found it

- **The recovery model** had no learners, and no voter set below its initial size. Its single changes went from three voters to four and back, or from five to six. Each quorum of the even set
  then contains a majority of the odd one. The real leader passes through the even set *below*, whenever it rebuilds a replica.
- **The simulator** allowed a second loss of a disk only once the whole cluster was healthy. It is not while F has missed the end of the rebuild, so no seed could reach the schedule with three replicas. With five, it takes three losses, and two were allowed.

## Options

| option | result |
|---|---|
| Probe the learners too | Not built. A dead target of a move would block the recovery from a power loss. |
| Keep single changes, and let a reply name an uncommitted promotion | Safe for promotions: 0 of 1,500 `replica` seeds fail, against 35 without it. Alone it leaves the removal. By reading, a plain power loss can also leave the longest log on a learner that cannot campaign, which needs an operator. |
| Every change of the voters is joint (chosen) | Each quorum of a neighbouring configuration contains a majority of the probed voters. `replica/recovery.go` has the argument. |

The second option stays for logs of earlier releases, which can end with a single promotion.

**Cost.** A rebuild has five changes instead of three, which adds two maintenance intervals, 200 ms. A group that loses F in the 100 ms of the joint promotion waits for it, as it does during the whole snapshot before.
In 3,000 `replica` seeds the simulated operator confirmed a disk 2,046 times, against 1,956 with single changes. The commit path is unchanged.

## The checks now

The model has learners, and joint changes of up to two promotions and two removals between 2 and 5 voters. Independent faults found the bug in 15 of 40,000 schedules with three voters, and neither that with five nor the
removal. Two combined faults were added: isolate voters when a change commits, and roll back the holders of the last commit. Violations in 100,000 schedules:

| protocol | 3 voters | 5 voters |
|---|---|---|
| single promotions, not named in replies (6d71639) | 22 | 2 |
| single removals | 75 | 11 |
| single promotions, named in replies | 0 | 0 |
| joint changes | 0 | 0 |

The last two rows also passed 1,000,000 further schedules each, for each size.

The simulator's fault `forgotten-change` makes voters miss the commit of a random change, and then restores the images of those that went on. Some `replica` seeds also grow groups to five voters and shrink them to three.
The planted bug `change-one-voter-directly` fails 35 of 1,500 seeds, 6 of them with two old disks. With the fix, 12,000 new seeds passed, with 1,072 such restores.

On real processes, with 3 and with 5 replicas, the followers were killed at each of the five changes of a rebuild, and the others returned from images. None of the 10 runs lost an action.
At the first two changes the shard waits for an operator, because the lost voter is still a member and a majority has lost state.

## Other findings of the new seeds

- An image named only voters that had since been replaced, and the group needed its vote. A suspect replica learned of other peers only from a heartbeat, so it waited for ever. It now also probes the sender of a pre-vote request.
- One seed corrupted all machines but that of a replica that lagged beyond every log, which is a known limit. The replica still counted as caught up. The fault now waits until no replica lags that far.

## Limit

The old disks must be a minority of the voter set that their images name. If a group grew from three voters to five, two images from before that and a third voter that missed the change would be a whole, consistent group.
Groups are created with all their voters, and a group of five never has fewer than four. Moves reach that state too: see [old disks of former voters](old-disks-of-former-voters.md).

**Tests.** `TestOldDisksAfterAPromotionLoseNothing`, `TestLostVoterIsRemovedThroughAJointConfiguration`, `TestPowerLossOfAllNodesAtAnyStepOfARebuildLosesNothing` and `TestSuspectReplicaFindsItsGroupThroughACandidate`.
In the model, `TestEveryChangeIsSafeAndLive` and `TestChangesNeedTheirRules`.

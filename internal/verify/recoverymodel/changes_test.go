package recoverymodel

import (
	"fmt"
	"strings"
	"testing"
)

// listVoterChanges returns the sizes of the old and the new voter set in a removal, a promotion, a move and a change of the replica count.
func listVoterChanges(voterCount int) [][2]int {
	return [][2]int{{voterCount, voterCount - 1}, {voterCount - 1, voterCount}, {voterCount, voterCount}, {voterCount, 8 - voterCount}}
}

func TestEveryChangeIsSafeAndLive(t *testing.T) {
	for _, membership := range []Membership{AllChanges, DirectPromotions} {
		for _, voterCount := range []int{3, 5} {
			t.Run(fmt.Sprintf("%d voters, direct promotions %t", voterCount, membership == DirectPromotions), func(t *testing.T) {
				t.Parallel()
				statistics := exploreSeeds(t, Options{VoterCount: voterCount, Membership: membership})
				expectedChanges := []string{"add a learner", "remove a learner"}
				for _, sizes := range listVoterChanges(voterCount) {
					steps := []string{"enter", "leave"}
					if membership == DirectPromotions && sizes[1] == sizes[0]+1 {
						steps = []string{"directly"}
					}
					for _, step := range steps {
						expectedChanges = append(expectedChanges, fmt.Sprintf("%s %d to %d voters", step, sizes[0], sizes[1]))
					}
				}
				for _, change := range expectedChanges {
					if statistics.RollbackCountsByChange[change] == 0 {
						t.Errorf("no rollback follows the change %q", change)
					}
				}
			})
		}
	}
}

// Each seed is the first at which a search from 0 finds the violation.
func TestChangesNeedTheirRules(t *testing.T) {
	for _, options := range []Options{
		{Membership: DirectPromotions, Mutation: IgnoreDirectPromotion, VoterCount: 3, Seed: 2006},
		{Membership: DirectPromotions, Mutation: IgnoreDirectPromotion, VoterCount: 5, Seed: 18775},
		{Membership: AllChanges, Mutation: RemoveDirectly, VoterCount: 3, Seed: 181},
		{Membership: AllChanges, Mutation: RemoveDirectly, VoterCount: 5, Seed: 16429},
	} {
		t.Run(fmt.Sprintf("%s with %d voters", options.Mutation, options.VoterCount), func(t *testing.T) {
			options.Trace = t.Logf
			if err := Explore(options, &Statistics{}); err == nil || !strings.Contains(err.Error(), lostCommit) {
				t.Errorf("violation %v without the rule, expected one that contains %q", err, lostCommit)
			}
			options.Mutation, options.Trace = NoMutation, nil
			if err := Explore(options, &Statistics{}); err != nil {
				t.Errorf("violation %v with all rules, expected none", err)
			}
		})
	}
}

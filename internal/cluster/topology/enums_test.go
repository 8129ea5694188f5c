package topology

import (
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestUnknownStoredEnumStopsTheNode(t *testing.T) {
	for expected, change := range map[string]func(*draft){
		"unknown state 99": func(next *draft) { next.editNode(1).State = 99 },
		"unknown role 99":  func(next *draft) { next.putCredential(&meridianv1.Credential{Id: 1, Role: 99}) },
	} {
		c := startTestCluster(t, 3, 1, 3)
		var causes []string
		for _, node := range c.nodes {
			node.OnExit = func(err error) { causes = append(causes, err.Error()) }
		}
		for _, node := range c.nodes {
			if controller := node.agent.controller; controller != nil {
				next := newDraft(controller.state)
				change(next)
				controller.group.Propose(controller.leadership, encodeMessage(next.GetChanges(controller.state.Version)))
			}
		}
		c.RunFor(3 * time.Second)
		if len(causes) == 0 || !strings.Contains(causes[0], expected) {
			t.Errorf("nodes stopped with %q, expected an error with %q", causes, expected)
		}
	}
}

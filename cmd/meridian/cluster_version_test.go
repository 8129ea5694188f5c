package main

import (
	"context"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// version5Node answers every query whatever its filters are, as a node that does not know them does.
type version5Node struct {
	meridianv1.UnimplementedClusterServer
}

func (version5Node) GetStatus(context.Context, *meridianv1.GetStatusRequest) (*meridianv1.ClusterStatus, error) {
	return &meridianv1.ClusterStatus{ActiveVersion: uint32(clusterversion.Version5)}, nil
}

func (version5Node) AppendResponse(_ context.Context, buffer []byte, _ *meridianv1.Request, _ time.Duration) []byte {
	return buffer
}

func (version5Node) Feed(context.Context, *meridianv1.FeedRequest, func(*meridianv1.FeedBatch) error) error {
	return nil
}

func TestFilterThatAnEarlierReleaseIgnoresIsRefusedBeforeTheSwitch(t *testing.T) {
	// At this version the gateway itself refuses no field.
	cluster, runtime := gatewaytest.NewCluster(t), platform.NewSystem(nil)
	runtime.ClusterVersion().Raise(clusterversion.Version6, clusterversion.Version6)
	cluster.StartNode(gateway.Options{Runtime: runtime, Queries: version5Node{}}, func(node *gateway.Gateway) {
		meridianv1.RegisterClusterServer(node.Registrar(meridianv1.Role_ROLE_READER), version5Node{})
	})
	path := filepath.Join(t.TempDir(), "reader.json")
	if err := cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_READER}).Save(path); err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{"export --credential-id 7", "inspect history 5 --credential-id 7", "inspect book 34 --market 7", "inspect prices 34"} {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs(append(strings.Fields(line), "--credentials", path))
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "need cluster version 6") {
			t.Errorf("%s: error %v, expected a refusal for the cluster version", line, err)
		}
	}
}

package gateway_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// unreachableShards answers no poll, so a subscription is confirmed by its timeout and then gets no batch.
type unreachableShards struct{}

func (unreachableShards) Submit([]routing.Call)        {}
func (unreachableShards) GetSlotMap() *command.SlotMap { return command.NewSlotMap(1) }

func newNotifyingOptions(isIsolated *atomic.Bool) gateway.Options {
	return gateway.Options{Notifications: notification.NewHub(unreachableShards{}, platform.NewSystem(nil)), IsReady: func() bool { return !isIsolated.Load() }}
}

func TestIsolatedOrStoppingNodeEndsNotificationStreams(t *testing.T) {
	const subscriptionID = 9
	for name, disableNode := range map[string]func(*gateway.Gateway, *atomic.Bool){
		"isolated": func(_ *gateway.Gateway, isIsolated *atomic.Bool) { isIsolated.Store(true) },
		"stopping": func(g *gateway.Gateway, _ *atomic.Bool) { g.SendClientsAway(t.Context()) },
		"closed":   func(g *gateway.Gateway, _ *atomic.Bool) { g.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), gatewaytest.Timeout)
			defer cancel()
			var isIsolated atomic.Bool
			cluster, node := startCluster(t, newNotifyingOptions(&isIsolated))
			credentials := issueCredentials(cluster, meridianv1.Role_ROLE_OPERATOR)
			subscribe := &meridianv1.Subscribe{Session: &meridianv1.Session{Location: 1, Incarnation: 1}, SubscriptionId: subscriptionID}
			connection := mustSucceed(credentials.DialGRPC(node.Address))
			defer connection.Close()
			stream := mustSucceed(meridianv1.NewLedgerClient(connection).Notifications(ctx, subscribe))
			request := mustSucceed(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+node.Address+"/v1/notifications", strings.NewReader(protojson.Format(subscribe))))
			request.Header.Set("Authorization", "Bearer "+credentials.Token)
			transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: mustSucceed(credentials.NewTLSConfig()).RootCAs}}
			body := mustSucceed(transport.RoundTrip(request)).Body
			defer body.Close()
			lines := bufio.NewScanner(body)
			receiveLine := func() *meridianv1.NotificationBatch {
				batch := &meridianv1.NotificationBatch{}
				if !lines.Scan() || protojson.Unmarshal(lines.Bytes(), batch) != nil {
					t.Errorf("line %q and error %v, expected a batch", lines.Text(), lines.Err())
				}
				return batch
			}
			for _, batch := range []*meridianv1.NotificationBatch{mustSucceed(stream.Recv()), receiveLine()} {
				if batch.ResumeTimestamp == 0 || batch.SubscriptionId != subscriptionID {
					t.Fatalf("first batch %v, expected a resume timestamp of subscription %d", batch, subscriptionID)
				}
			}

			disableNode(node.Gateway, &isIsolated)
			if batch, err := stream.Recv(); status.Code(err) != codes.Unavailable {
				t.Errorf("batch %v and error %v over gRPC, expected Unavailable", batch, err)
			}
			if batch := receiveLine(); batch.GetError().GetCode() != meridianv1.Code_CODE_UNAVAILABLE || lines.Scan() {
				t.Errorf("batch %v over HTTP, expected CODE_UNAVAILABLE as the last", batch)
			}
		})
	}
}

// A client without a Session has no renewals, so only its repeated Subscribe can reveal the isolation.
func TestFollowerLeavesIsolatedNode(t *testing.T) {
	t.Parallel()
	var isIsolated atomic.Bool
	cluster, _ := startCluster(t, newNotifyingOptions(&isIsolated))
	otherOptions := newNotifyingOptions(new(atomic.Bool))
	cluster.StartNode(otherOptions)
	follower := cluster.Dial(client.Options{FailoverTimeout: time.Second})
	options := client.SubscriptionOptions{OnNotification: func(*meridianv1.Notification) {}, OnGap: func(client.Gap) {}}
	defer mustSucceed(follower.Subscribe(t.Context(), &meridianv1.Session{Location: 1, Incarnation: 1}, options)).Close()
	isIsolated.Store(true)
	waitUntil(t, "the other node has the subscription", func() bool { return otherOptions.Notifications.GetCounters().SubscriptionCount == 1 })
}

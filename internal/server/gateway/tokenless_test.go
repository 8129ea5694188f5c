package gateway_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func dialTLS(t *testing.T, credentials *client.Credentials, protocols ...string) *tls.Conn {
	config := mustSucceed(credentials.NewTLSConfig())
	config.NextProtos = protocols
	connection := mustSucceed(tls.Dial("tcp", credentials.Addresses[0], config))
	t.Cleanup(func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(gatewaytest.Timeout))
	return connection
}

func dialGRPC(t *testing.T, credentials *client.Credentials, token string, protocols ...string) *grpc.ClientConn {
	config := mustSucceed(credentials.NewTLSConfig())
	config.NextProtos = protocols
	connection := mustSucceed(client.DialGRPC(credentials.Addresses[0], config, token))
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// openUnaryCall sends the headers of a unary call, and leaves its message to the test.
func openUnaryCall(t *testing.T, connection *grpc.ClientConn, method string) grpc.ClientStream {
	return mustSucceed(connection.NewStream(newTimeoutContext(t), &grpc.StreamDesc{ClientStreams: true}, method))
}

func TestTokenIsCheckedBeforeTheMessageIsRead(t *testing.T) {
	cluster, _ := startWithCredentialService(t)
	connection := dialGRPC(t, issueCredentials(cluster, meridianv1.Role_ROLE_READER), "")
	for _, method := range []string{meridianv1.Ledger_Call_FullMethodName, meridianv1.Credentials_CreateCredential_FullMethodName} {
		if err := openUnaryCall(t, connection, method).RecvMsg(&meridianv1.Response{}); status.Code(err) != codes.Unauthenticated {
			t.Errorf("%s without a token or a message: %v, expected Unauthenticated", method, err)
		}
	}
}

func TestHealthCheckHasASmallMessageLimit(t *testing.T) {
	cluster, _ := startWithCredentialService(t)
	health := grpc_health_v1.NewHealthClient(dialGRPC(t, issueCredentials(cluster, meridianv1.Role_ROLE_READER), ""))
	if _, err := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("x", 2000)}); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("health check of 2,000 bytes: %v, expected ResourceExhausted", err)
	}
}

func TestHealthChecksKeepTheirConnection(t *testing.T) {
	t.Parallel()
	const tokenTimeout = 3 * time.Second
	cluster, _ := startCluster(t, gateway.Options{TokenTimeout: tokenTimeout})
	credentials := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	watch := mustSucceed(grpc_health_v1.NewHealthClient(dialGRPC(t, credentials, "")).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{}))
	mustSucceed(watch.Recv())
	health := grpc_health_v1.NewHealthClient(dialGRPC(t, credentials, ""))
	localAddresses := map[string]bool{}
	// The checks exceed the timeout, and the calls and the input that a connection without a token may have.
	for end, count := time.Now().Add(tokenTimeout+time.Second), 0; time.Now().Before(end) || count < 300; count++ {
		var used peer.Peer
		mustSucceed(health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("x", 900)}, grpc.Peer(&used)))
		localAddresses[used.LocalAddr.String()] = true
		time.Sleep(5 * time.Millisecond)
	}
	if len(localAddresses) != 1 || cluster.Nodes[0].Gateway.Stats().ConnectionCount != 2 {
		t.Errorf("the checks used the connections %v, and %d are open; expected one, and that of the watch", localAddresses, cluster.Nodes[0].Gateway.Stats().ConnectionCount)
	}
}

func TestOnlyConnectionsWithoutATokenAreClosed(t *testing.T) {
	const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	const post = "POST /v1/call HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
	cluster, _ := startCluster(t, gateway.Options{Cluster: committingShards{}, TokenTimeout: 4 * time.Second})
	credentials := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	stream := openExchange(t, cluster)
	exchangeRequests(t, stream, newWalletRead(1))
	connections := map[string]net.Conn{}
	for name, test := range map[string]struct{ protocols, input string }{
		"gRPC": {"h2", http2Preface}, "HTTP/2": {"h2 http/1.1", http2Preface},
		"after status 401": {"http/1.1", fmt.Sprintf(post, 0)}, "body withheld": {"http/1.1", fmt.Sprintf(post, 10)},
	} {
		connections[name] = dialTLS(t, credentials, strings.Fields(test.protocols)...)
		mustSucceed(io.WriteString(connections[name], test.input))
	}
	for name, connection := range connections {
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the connection is open after %v, expected it to be closed", name, gatewaytest.Timeout)
		}
	}
	exchangeRequests(t, stream, newWalletRead(2))
}

func TestConcurrentCallsWithoutATokenAreLimitedForTheNode(t *testing.T) {
	const connectionCount, callsPerConnection = 16, 1 + 1024/16
	cluster, _ := startCluster(t, gateway.Options{Cluster: committingShards{}, TokenTimeout: time.Hour})
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	startWatch := func(connection *grpc.ClientConn) error {
		stream, err := grpc_health_v1.NewHealthClient(connection).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}
	var connection *grpc.ClientConn
	for range connectionCount {
		connection = dialGRPC(t, reader, "")
		for range callsPerConnection {
			mustSucceed(0, startWatch(connection))
		}
	}
	other := dialGRPC(t, reader, "")
	for index, expected := range []codes.Code{codes.OK, codes.ResourceExhausted} {
		if err := startWatch(other); status.Code(err) != expected {
			t.Errorf("watch %d of another connection: %v, expected %v", index, err, expected)
		}
	}
	_ = connection.Close()
	waitUntil(t, "a connection gets two watches", func() bool {
		next := dialGRPC(t, reader, "")
		defer next.Close()
		return errors.Join(startWatch(next), startWatch(next)) == nil
	})
}

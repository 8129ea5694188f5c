package client_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/dovetailforge/meridian/client"
)

func TestGRPCCallFailsIfItsNodeGoesSilent(t *testing.T) {
	t.Parallel()
	const emptySettingsFrame = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	server := httptest.NewUnstartedServer(nil)
	server.EnableHTTP2 = true
	server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": func(_ *http.Server, socket *tls.Conn, _ http.Handler) {
		_, _ = io.WriteString(socket, emptySettingsFrame)
		_, _ = io.Copy(io.Discard, socket)
	}}
	server.StartTLS()
	defer server.Close()
	connection, err := client.DialGRPC(server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig, "token")
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	if err == nil || !strings.Contains(err.Error(), "keepalive") {
		t.Fatalf("Check returned %v, expected a keepalive failure", err)
	}
}

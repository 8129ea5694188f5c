package gateway

import (
	"context"
	"crypto/tls"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"

	"google.golang.org/grpc/test/bufconn"

	"github.com/dovetailforge/meridian/api/wire"
)

const proxyBufferBytes = 256 << 10

// offersHTTP1Key is the key of the *bool in a handshake's context that receives whether the client offers HTTP/1.1.
type offersHTTP1Key struct{}

// configureProtocols returns a copy of config that prefers HTTP/2 to HTTP/1.1, since gRPC needs it.
func configureProtocols(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{wire.FramedProtocol, protocolHTTP2, protocolHTTP1}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		*hello.Context().Value(offersHTTP1Key{}).(*bool) = slices.Contains(hello.SupportedProtos, protocolHTTP1)
		return nil, nil
	}
	return config
}

// newHTTPHandler serves the HTTP routes, and passes gRPC requests to the gRPC server through an in-memory connection.
// A client that offers both HTTP versions may send either. grpc.Server.ServeHTTP would buffer a stream's input without limit.
func (g *Gateway) newHTTPHandler(ctx context.Context, errorLog *log.Logger) http.Handler {
	listener := bufconn.Listen(proxyBufferBytes)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() { _ = g.grpcServer.Serve(listener) }()
	transport := &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	proxy := &httputil.ReverseProxy{Transport: transport, ErrorLog: errorLog, Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", "grpc.invalid"
	}}
	routes := allowCrossOrigin(g.httpRoutes)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 2 && strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc") {
			proxy.ServeHTTP(&grpcResponseWriter{ResponseWriter: writer}, request)
		} else {
			routes.ServeHTTP(writer, request)
		}
	})
}

// grpcResponseWriter keeps a response that has its status in the headers in one frame, as gRPC requires.
type grpcResponseWriter struct{ http.ResponseWriter }

// Flush implements http.Flusher.
func (w *grpcResponseWriter) Flush() {
	if w.Header().Get("Grpc-Status") == "" {
		_ = http.NewResponseController(w.ResponseWriter).Flush() // The next write reports a failed connection.
	}
}

package gateway

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/test/bufconn"

	"github.com/dovetailforge/meridian/api/wire"
)

// proxyBufferBytes is the size of each buffer of an in-memory connection, and of the flow control window of each of its streams.
const proxyBufferBytes = 64 << 10

// offersHTTP1Key is the key of the *bool in a handshake's context that receives whether the client offers HTTP/1.1.
type offersHTTP1Key struct{}

// configureProtocols returns a copy of config that prefers HTTP/2 to HTTP/1.1, since gRPC needs it.
func configureProtocols(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{wire.FramedProtocolWithUploadReports, wire.FramedProtocol, protocolHTTP2, protocolHTTP1}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		*hello.Context().Value(offersHTTP1Key{}).(*bool) = slices.Contains(hello.SupportedProtos, protocolHTTP1)
		hello.Conn.(*clientConnection).handshake.EndSilence()
		return nil, nil
	}
	return config
}

// newHTTPHandler serves the HTTP routes, and passes gRPC requests to the gRPC server through an in-memory connection.
// A client that offers both HTTP versions may send either. grpc.Server.ServeHTTP would buffer a stream's input without limit.
func (g *Gateway) newHTTPHandler(grpcListener *handoffListener) http.Handler {
	routes := allowCrossOrigin(g.httpRoutes)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor != 2 || !isGRPCContentType(request.Header.Get("Content-Type")) {
			routes.ServeHTTP(writer, request)
			return
		}
		connection := getConnection(request.Context())
		connection.proxyOnce.Do(func() { connection.proxy = newGRPCProxy(connection, grpcListener) })
		connection.proxy.ServeHTTP(&grpcResponseWriter{ResponseWriter: writer}, request)
	})
}

func isGRPCContentType(contentType string) bool {
	suffix, hasPrefix := strings.CutPrefix(contentType, "application/grpc")
	return hasPrefix && (suffix == "" || suffix[0] == '+' || suffix[0] == ';')
}

// newGRPCProxy returns the proxy of one client connection. Clients that shared an in-memory connection could fill or end it for all.
func newGRPCProxy(connection *clientConnection, grpcListener *handoffListener) http.Handler {
	transport := &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true, MaxConnsPerHost: 1,
		HTTP2:       &http.HTTP2Config{MaxReceiveBufferPerStream: proxyBufferBytes},
		DialContext: func(context.Context, string, string) (net.Conn, error) { return dialInMemory(connection, grpcListener) },
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &httputil.ReverseProxy{
		Transport: transport, ErrorLog: log.New(io.Discard, "", 0), // Each cancelled call is an error.
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", "grpc.invalid"
			// The proxy's own wrapper ignores Close, so the status would wait for the caller's next message.
			if request.Out.Body != nil {
				request.Out.Body = request.In.Body
			}
		},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) {
			writer.Header().Set("Content-Type", "application/grpc")
			writer.Header().Set("Grpc-Status", strconv.Itoa(int(codes.Unavailable)))
			writer.Header().Set("Grpc-Message", "the call was interrupted")
		},
	}
}

// dialInMemory returns a connection to the gRPC server, which is closed with connection.
func dialInMemory(connection *clientConnection, grpcListener *handoffListener) (net.Conn, error) {
	listener := bufconn.Listen(proxyBufferBytes)
	defer listener.Close()
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			context.AfterFunc(connection.ctx, func() { _ = accepted.Close() })
			grpcListener.handOff(proxiedConnection{accepted, connection})
		}
	}()
	return listener.DialContext(connection.ctx)
}

// proxiedConnection is the gRPC server's end of an in-memory connection.
type proxiedConnection struct {
	net.Conn
	client *clientConnection
}

func (c proxiedConnection) LocalAddr() net.Addr { return c.client.LocalAddr() }

// grpcResponseWriter keeps a response that has its status in the headers in one frame, as gRPC requires.
type grpcResponseWriter struct{ http.ResponseWriter }

// Flush implements http.Flusher.
func (w *grpcResponseWriter) Flush() {
	if w.Header().Get("Grpc-Status") == "" {
		_ = http.NewResponseController(w.ResponseWriter).Flush() // The next write reports a failed connection.
	}
}

// Package console serves the web console: static pages that call the public HTTP API with the viewer's
// token, so that the same roles apply to them as to any other caller.
package console

import (
	"embed"
	"encoding/json"
	"net/http"
	"path"
)

// Path is the prefix of the console's files on a node's client port.
const Path = "/console/"

// contentSecurityPolicy runs only the console's own scripts and parses no string as HTML. The scripts may connect
// to other hosts because a page moves on to another node, whose address only a reader may learn.
const contentSecurityPolicy = "default-src 'self'; connect-src https:; img-src data:; require-trusted-types-for 'script'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed static
var files embed.FS

// NodeInfo is the body of Path + "node". A page reads it, without a token, before it sends its token to an
// address, and every second afterwards. The node's certificate, its health check and the Date header disclose the same facts.
type NodeInfo struct {
	ClusterID string `json:"cluster_id"`
	NodeID    uint32 `json:"node_id"`
	// IsReady is false while the node cannot reach the cluster.
	IsReady bool `json:"ready"`
	// TimeMs is the cluster's time in Unix milliseconds, or 0 while the node does not know it.
	TimeMs int64 `json:"time_ms"`
}

// NewHandler returns the handler of the paths under Path.
func NewHandler(getNodeInfo func() NodeInfo) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Referrer-Policy", "no-referrer")
		if name := request.URL.Path[len(Path):]; name != "node" {
			http.ServeFileFS(writer, request, files, path.Join("static", name))
			return
		}
		writeJSON(writer, getNodeInfo())
	})
}

func writeJSON(writer http.ResponseWriter, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the caller has gone.
}

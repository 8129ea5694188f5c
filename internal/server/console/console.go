// Package console serves the web console: static pages that call the public HTTP API with the viewer's
// token, so that the same roles apply to them as to any other caller.
package console

import (
	"embed"
	"net/http"
	"net/url"
	"path"
)

// Path is the prefix of the console's files on a node's client port.
const Path = "/console/"

//go:embed static
var files embed.FS

// NewHandler returns the handler of the files under Path.
func NewHandler() http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		writer.Header().Set("Referrer-Policy", "no-referrer")
		http.ServeFileFS(writer, request, files, path.Join("static", request.URL.Path[len(Path):]))
	})
}

// FormatLink returns the console's URL on the node at address. The token is in the fragment, which a
// browser does not send.
func FormatLink(address, token string) string {
	return "https://" + address + Path + "#token=" + url.QueryEscape(token)
}

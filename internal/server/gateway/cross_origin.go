package gateway

import "net/http"

// allowCrossOrigin lets a page of another origin, such as the console of a node that has failed, call handler. The only
// credential is a bearer token, which a browser never adds by itself, so the page gains no right that it does not hold.
func allowCrossOrigin(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Origin") == "" {
			handler.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Access-Control-Expose-Headers", "Retry-After")
		if request.Method != http.MethodOptions {
			handler.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, "+idempotencyKeyHeader)
		writer.Header().Set("Access-Control-Max-Age", "600")
		writer.WriteHeader(http.StatusNoContent)
	})
}

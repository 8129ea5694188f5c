//go:build s3

package checker_test

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestBucketThatFailsKeepsEveryPromise(t *testing.T) {
	const outageInterval, outageDuration, failureDivisor = 10 * time.Second, 2 * time.Second, 50
	bucket, err := url.Parse(clustertest.StartBucket(t))
	requireNoError(t, err)
	// The proxy keeps the Host header, which is signed.
	proxy, startTime := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: bucket.Scheme, Host: bucket.Host}), time.Now()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case time.Since(startTime)%outageInterval > outageInterval-outageDuration:
			response.WriteHeader(http.StatusServiceUnavailable)
		case rand.IntN(failureDivisor) == 0:
			// The request takes effect, and its reply is lost.
			proxy.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		default:
			proxy.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	checkIncrementalBackup(t, server.URL+bucket.Path, bucket.String())
}

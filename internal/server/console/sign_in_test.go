package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// createCode returns the body of the response, which is also that of a request to redeem the code.
func createCode(codes *SignInCodes) string {
	request, response := httptest.NewRequest(http.MethodPost, CreateCodePath, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer secret")
	codes.HandleCreate(response, request)
	return response.Body.String()
}

func redeemCode(codes *SignInCodes, body string) (hasToken bool) {
	response := httptest.NewRecorder()
	codes.HandleRedeem(response, httptest.NewRequest(http.MethodPost, RedeemCodePath, strings.NewReader(body)))
	return strings.Contains(response.Body.String(), `"secret"`)
}

func TestCodeIsRedeemedOnce(t *testing.T) {
	codes := NewSignInCodes()
	body := createCode(codes)
	for _, invalid := range []string{"", "{}", `{"code": "mc1."}`} {
		if redeemCode(codes, invalid) {
			t.Errorf("the body %q got the token", invalid)
		}
	}
	var requests sync.WaitGroup
	var tokenCount atomic.Int64
	for range 32 {
		requests.Go(func() {
			if redeemCode(codes, body) {
				tokenCount.Add(1)
			}
		})
	}
	if requests.Wait(); tokenCount.Load() != 1 {
		t.Errorf("%d requests got the token, expected 1", tokenCount.Load())
	}
}

func TestCodeExpires(t *testing.T) {
	var now time.Duration
	codes := NewSignInCodes()
	codes.getTime = func() time.Duration { return now }
	first, second := createCode(codes), createCode(codes)
	if now = codeLifetime - 1; !redeemCode(codes, first) {
		t.Error("the code was refused within codeLifetime")
	}
	if now = codeLifetime; redeemCode(codes, second) {
		t.Error("the code was accepted after codeLifetime")
	}
}

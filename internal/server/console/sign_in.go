package console

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/dovetailforge/meridian/internal/base/monotonic"
)

const (
	// CreateCodePath is the path of SignInCodes.HandleCreate.
	CreateCodePath = Path + "create-code"
	// RedeemCodePath is the path of SignInCodes.HandleRedeem.
	RedeemCodePath = Path + "redeem-code"

	// codePrefix lets a page recognize a code in pasted text.
	codePrefix   = "mc1."
	codeLifetime = time.Hour
	// maxCodeCount bounds the unused codes of a node. A further one replaces the oldest.
	maxCodeCount       = 1024
	maxRedeemBodyBytes = 1024
)

// SignInCodes holds the tokens that a node's sign-in links stand for. A browser keeps every opened link in its
// history, which a page cannot edit, so a link has a single-use code instead of the token.
type SignInCodes struct {
	entries *lru.Cache[string, codeEntry]
	getTime func() time.Duration
}

type codeEntry struct {
	token      string
	expireTime time.Duration
}

// CodeMessage is the response of HandleCreate and the request of HandleRedeem.
type CodeMessage struct {
	Code string `json:"code"`
}

// NewSignInCodes returns an empty set of codes.
func NewSignInCodes() *SignInCodes {
	entries, _ := lru.New[string, codeEntry](maxCodeCount) // It fails only for a size below 1.
	return &SignInCodes{entries, monotonic.GetTime}
}

// HandleCreate responds with a new code for the request's bearer token, which the caller must have verified.
func (c *SignInCodes) HandleCreate(writer http.ResponseWriter, request *http.Request) {
	_, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	code := codePrefix + rand.Text()
	c.entries.Add(code, codeEntry{strings.Clone(strings.TrimSpace(token)), c.getTime() + codeLifetime})
	writeJSON(writer, CodeMessage{code})
}

// HandleRedeem deletes the request's code and responds with its token, or with status 404.
func (c *SignInCodes) HandleRedeem(writer http.ResponseWriter, request *http.Request) {
	var message CodeMessage
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRedeemBodyBytes)).Decode(&message); err != nil {
		http.Error(writer, "the body is not a JSON object with a code: "+err.Error(), http.StatusBadRequest)
		return
	}
	// Remove is true for only one of several concurrent requests.
	entry, _ := c.entries.Peek(message.Code)
	if !c.entries.Remove(message.Code) || c.getTime() >= entry.expireTime {
		http.Error(writer, "the code has been used or has expired", http.StatusNotFound)
		return
	}
	writeJSON(writer, map[string]string{"token": entry.token})
}

// FormatLink returns the URL that signs in with code on the node at address, if that belongs to the cluster clusterID.
func FormatLink(address, clusterID, code string) string {
	return "https://" + address + Path + "#code=" + url.QueryEscape(code) + "&cluster=" + url.QueryEscape(clusterID)
}

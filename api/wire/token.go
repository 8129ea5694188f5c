package wire

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"
)

const tokenPrefix = "mt1."

// EncodeToken returns the bearer token of claims, which is an encoded Credential, and of its HMAC-SHA256 signature.
func EncodeToken(claims, signature []byte) string {
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(slices.Concat(claims, signature))
}

// DecodeToken returns the arguments of EncodeToken. It does not verify the signature.
func DecodeToken(token string) (claims, signature []byte, isWellFormed bool) {
	encoded, hasPrefix := strings.CutPrefix(token, tokenPrefix)
	decoded, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if !hasPrefix || err != nil || len(decoded) < sha256.Size {
		return nil, nil, false
	}
	return decoded[:len(decoded)-sha256.Size], decoded[len(decoded)-sha256.Size:], true
}

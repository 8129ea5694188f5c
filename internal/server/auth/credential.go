package auth

import (
	"crypto/hmac"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/dovetailforge/meridian/api/access"
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
)

const (
	// credentialIDBits keeps an ID exact as a JSON number.
	credentialIDBits = 53
	// MaxTokenBytes is above the length of every token that IssueToken returns.
	MaxTokenBytes = 12 << 10
)

// ErrUnauthenticated is wrapped by every error that refuses a token.
var ErrUnauthenticated = errors.New("unauthenticated")

var (
	namePattern   = regexp.MustCompile(`^[A-Za-z0-9_.@-]{1,64}$`)
	tokenEncoding = base64.RawURLEncoding.Strict()
)

// HasRole reports whether credential may do what requires the role required. An operator has every
// role, and instances and services are also readers.
func HasRole(credential *meridianv1.Credential, required meridianv1.Role) bool {
	role := credential.GetRole()
	return role == required || role == meridianv1.Role_ROLE_OPERATOR ||
		required == meridianv1.Role_ROLE_READER && (role == meridianv1.Role_ROLE_INSTANCE || role == meridianv1.Role_ROLE_SERVICE)
}

// FormatRole returns the name of role in the CLI and in messages, such as "instance".
func FormatRole(role meridianv1.Role) string {
	return strings.ToLower(strings.TrimPrefix(role.String(), "ROLE_"))
}

// ParseRole returns the role that FormatRole names name, in any letter case.
func ParseRole(name string) (meridianv1.Role, error) {
	role := meridianv1.Role(meridianv1.Role_value["ROLE_"+strings.ToUpper(name)])
	if role == meridianv1.Role_ROLE_UNSPECIFIED || role == meridianv1.Role_ROLE_JOIN {
		return 0, fmt.Errorf("role %q: expected reader, instance, service or operator", name)
	}
	return role, nil
}

func validateCredential(credential *meridianv1.Credential) error {
	_, isKnownRole := meridianv1.Role_name[int32(credential.Role)]
	switch rangeCount := len(credential.Locations); {
	case !namePattern.MatchString(credential.Name):
		return fmt.Errorf("name %q: expected 1 to 64 of [A-Za-z0-9_.@-]", credential.Name)
	case !isKnownRole || credential.Role == meridianv1.Role_ROLE_UNSPECIFIED:
		return fmt.Errorf("role %s: expected reader, instance, service, operator or join", FormatRole(credential.Role))
	case credential.Role == meridianv1.Role_ROLE_INSTANCE && (rangeCount == 0 || rangeCount > maxRangeCount):
		return fmt.Errorf("locations has %d ranges: the instance role needs 1 to %d", rangeCount, maxRangeCount)
	case credential.Role != meridianv1.Role_ROLE_INSTANCE && rangeCount > 0:
		return fmt.Errorf("locations is set for role %s: only the instance role has locations", FormatRole(credential.Role))
	case credential.MoneyQuota < 0 || credential.ItemQuota < 0:
		return fmt.Errorf("money_quota %d, item_quota %d: expected 0 or more", credential.MoneyQuota, credential.ItemQuota)
	case credential.ForbidMoneyMints && credential.MoneyQuota != 0:
		return fmt.Errorf("money_quota %d: expected 0 with forbid_money_mints", credential.MoneyQuota)
	case credential.ForbidItemMints && credential.ItemQuota != 0:
		return fmt.Errorf("item_quota %d: expected 0 with forbid_item_mints", credential.ItemQuota)
	}
	return errors.Join(validateRanges("location", credential.Locations, math.MaxUint64), validateScope(credential))
}

func validateScope(credential *meridianv1.Credential) error {
	switch scope := credential.Scope; {
	case scope.SizeVT() == 0:
		return nil
	case credential.Role != meridianv1.Role_ROLE_INSTANCE && credential.Role != meridianv1.Role_ROLE_SERVICE:
		return fmt.Errorf("scope is set for role %s: only the instance and service roles have a scope", FormatRole(credential.Role))
	case len(scope.SharedAccounts) > 0 && (credential.Role != meridianv1.Role_ROLE_INSTANCE || len(scope.Accounts) == 0):
		return fmt.Errorf("scope.shared_accounts is %s: expected it only with the instance role and scope.accounts", FormatRanges(scope.SharedAccounts))
	case credential.ForbidMoneyMints && len(scope.MintCurrencies) > 0:
		return fmt.Errorf("scope.mint_currencies is %s: expected none with forbid_money_mints", FormatRanges(scope.MintCurrencies))
	case credential.ForbidItemMints && len(scope.MintItemTypes) > 0:
		return fmt.Errorf("scope.mint_item_types is %s: expected none with forbid_item_mints", FormatRanges(scope.MintItemTypes))
	default:
		return errors.Join(validateRanges("scope.accounts", scope.Accounts, math.MaxUint64),
			validateRanges("scope.shared_accounts", scope.SharedAccounts, math.MaxUint64),
			validateRanges("scope.mint_currencies", scope.MintCurrencies, math.MaxUint32),
			validateRanges("scope.mint_item_types", scope.MintItemTypes, math.MaxUint32))
	}
}

// IssueToken validates credential, assigns its Id and CreateTime, and returns its signed token.
func (a *Authority) IssueToken(credential *meridianv1.Credential) (string, error) {
	if err := validateCredential(credential); err != nil {
		return "", err
	}
	credential.Id = generateCredentialID()
	credential.CreateTime, credential.Revoked = a.GetTime().UnixNano(), false
	return a.signCredential(credential)
}

func generateCredentialID() uint64 {
	return max(1, binary.LittleEndian.Uint64(generateRandomBytes(8))>>(64-credentialIDBits))
}

// signCredential returns a token of the signing keys. A join token instead gets the keys whose fingerprint it has, and so ends with them.
func (a *Authority) signCredential(credential *meridianv1.Credential) (string, error) {
	ring := a.ring.Load()
	if credential.Role == meridianv1.Role_ROLE_JOIN {
		return ring.trusted[0].signCredential(credential)
	}
	return ring.getSigningKeys().signCredential(credential)
}

// signCredential returns the token of credential, and sets its KeyGeneration.
func (k *keys) signCredential(credential *meridianv1.Credential) (string, error) {
	credential.KeyGeneration = k.generation
	claims, err := credential.MarshalVT()
	if err != nil {
		return "", err
	}
	return wire.EncodeToken(claims, k.signClaims(claims)), nil
}

// IssueCredentials is IssueToken, with the result as a credentials file for the nodes at addresses.
func (a *Authority) IssueCredentials(credential *meridianv1.Credential, addresses []string) (*access.Credentials, error) {
	token, err := a.IssueToken(credential)
	if err != nil {
		return nil, err
	}
	return &access.Credentials{Addresses: addresses, ClusterID: a.ClusterID(), CACertificate: a.CertificatePEM(), Token: token}, nil
}

// parseToken checks only the signature of token.
func (a *Authority) parseToken(token string) (*meridianv1.Credential, error) {
	claims, signature, isWellFormed := wire.DecodeToken(token)
	if !isWellFormed {
		return nil, fmt.Errorf("%w: the token is missing or malformed", ErrUnauthenticated)
	}
	credential := &meridianv1.Credential{}
	ring := a.ring.Load()
	for _, trusted := range ring.trusted {
		if hmac.Equal(signature, trusted.signClaims(claims)) && credential.UnmarshalVT(claims) == nil {
			// The holder of an earlier key could claim any generation.
			credential.KeyGeneration = trusted.generation
			return credential, nil
		}
	}
	// This node may have returned from an image that precedes a rotation. That must not end a valid caller's session.
	if latest := ring.trusted[len(ring.trusted)-1].generation; credential.UnmarshalVT(claims) == nil && credential.KeyGeneration > latest {
		return nil, fmt.Errorf("the token names generation %d of the keys, but this node has only generation %d", credential.KeyGeneration, latest)
	}
	return nil, fmt.Errorf("%w: the token was not issued by cluster %s, or with a key that has been replaced", ErrUnauthenticated, a.ClusterID())
}

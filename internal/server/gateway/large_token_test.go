package gateway_test

import (
	"math"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

func TestLargestTokenConnects(t *testing.T) {
	cluster, _ := startCluster(t, gateway.Options{})
	scope := &meridianv1.CredentialScope{}
	credential := &meridianv1.Credential{
		Name: strings.Repeat("n", 64), Role: meridianv1.Role_ROLE_INSTANCE, MoneyQuota: math.MaxInt64, ItemQuota: math.MaxInt64, Scope: scope,
	}
	for index := range uint64(64) {
		id64, id32 := 1<<63+2*index, 1<<31+2*index
		credential.Locations = append(credential.Locations, &meridianv1.LocationRange{First: id64, Last: id64})
		scope.Accounts = append(scope.Accounts, &meridianv1.IdRange{First: id64, Last: id64})
		scope.MintCurrencies = append(scope.MintCurrencies, &meridianv1.IdRange{First: id32, Last: id32})
	}
	scope.SharedAccounts, scope.MintItemTypes = scope.Accounts, scope.MintCurrencies
	credentials := cluster.IssueCredentials(credential)
	if len(credentials.Token) > auth.MaxTokenBytes {
		t.Fatalf("the token has %d bytes, expected at most MaxTokenBytes, %d", len(credentials.Token), auth.MaxTokenBytes)
	}
	cluster.Dial(client.Options{Credentials: credentials})
}

package gateway_test

import (
	"fmt"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestLimitJobStartsWithOutputsThatItsSenderCannotMint(t *testing.T) {
	const contractType, outputType = 5, 6
	owner, outputs := client.Party{Account: 7}, client.Stack{Type: outputType, Quantity: 1000}
	for name, credential := range map[string]*meridianv1.Credential{
		"quota": {Role: meridianv1.Role_ROLE_SERVICE, ItemQuota: outputs.Quantity / 10},
		"scope": {Role: meridianv1.Role_ROLE_SERVICE, Scope: &meridianv1.CredentialScope{MintItemTypes: []*meridianv1.IdRange{{First: contractType, Last: contractType}}}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, node := startCluster(t, gateway.Options{})
			stream := openExchangeWithCredential(t, cluster, credential)
			sendAction := func(transaction *client.Transaction) {
				request := transaction.Request()
				request.GetAction().RequestId = client.NewRequestID()
				mustSucceed(0, stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{request}}))
			}
			// A mint beyond the scope is refused at once, and a lookup replaces one beyond the quota.
			sendAction(client.NewTransaction(owner, "grant").MintItem(outputs, client.Destination{Account: owner.Account}))
			if credential.Scope != nil && mustSucceed(stream.Recv()).Responses[0].Error == nil ||
				credential.Scope == nil && node.ReceiveCall().Command.Type != command.TypeQuery {
				t.Fatal("the credential may mint the outputs directly")
			}
			escrow, craft := contract.Escrow{Account: 8, ContractType: contractType}, client.Craft{Outputs: []client.Stack{outputs}}
			var violation error
			sendAction(mustSucceed(contract.NewJobStart(owner, escrow, craft, time.Unix(1, 0))))
			if node.ReceiveCall().Command.Type == command.TypeTransaction {
				violation = fmt.Errorf("the start of a job with %d units of type %d was submitted", outputs.Quantity, outputType)
			}
			knownissue.ExpectFailure(t, violation)
		})
	}
}

package gateway

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// authorizeScope checks compiled against credential.Scope, which is set. It reads only the legs and the traits
// of the operations, so it covers every type of action and of operation.
func authorizeScope(credential *meridianv1.Credential, compiled *command.Command) *meridianv1.Error {
	if compiled.Type == command.TypeResolve && !auth.HasLocation(credential, compiled.Actor) {
		return authorizeAccount(credential, compiled.Actor)
	}
	if !compiled.Type.IsAction() {
		return nil
	}
	for _, leg := range compiled.Legs {
		// The actor stores the request ID, even if its leg is a deposit.
		isDraw := leg.Epoch == 0 && mayDrawOn(credential, compiled, leg.Account)
		if !leg.Deposit && !isDraw || leg.Account == compiled.Actor {
			if failure := authorizeAccount(credential, leg.Account); failure != nil {
				return failure
			}
		}
	}
	for index := range compiled.Operations {
		if operation := &compiled.Operations[index]; operation.Type.Has(command.MintsMoney | command.MintsItems) {
			if failure := authorizeMint(credential, compiled, operation); failure != nil {
				return failure
			}
		}
	}
	return nil
}

// mayDrawOn reports whether the scope lets compiled use account without its lease. The shard checks the account's draw locations.
func mayDrawOn(credential *meridianv1.Credential, compiled *command.Command, account uint64) bool {
	shared := credential.Scope.SharedAccounts
	return len(shared) > 0 && compiled.Type == command.TypeTransaction && auth.IsInScope(shared, account)
}

func authorizeMint(credential *meridianv1.Credential, compiled *command.Command, mint *command.Operation) *meridianv1.Error {
	if mint.Type.Has(command.MintsMoney) && !auth.IsInScope(credential.Scope.MintCurrencies, uint64(mint.Asset)) {
		failure := newScopeFailure(credential, "currency", uint64(mint.Asset), "mint_currencies")
		failure.Currency = mint.Asset
		return failure
	}
	if mint.Type.Has(command.MintsItems) && !auth.IsInScope(credential.Scope.MintItemTypes, uint64(mint.Asset)) {
		return newScopeFailure(credential, "item type", uint64(mint.Asset), "mint_item_types")
	}
	if mayDrawOn(credential, compiled, mint.Account) {
		return nil
	}
	return authorizeAccount(credential, mint.Account)
}

func authorizeAccount(credential *meridianv1.Credential, account uint64) *meridianv1.Error {
	if auth.IsInScope(credential.Scope.Accounts, account) {
		return nil
	}
	failure := newScopeFailure(credential, "account", account, "accounts")
	failure.Account = account
	return failure
}

func newScopeFailure(credential *meridianv1.Credential, subject string, id uint64, field string) *meridianv1.Error {
	return newFailure(meridianv1.Code_CODE_PERMISSION_DENIED, "%s %d is not in scope.%s of credential %q", subject, id, field, credential.Name)
}

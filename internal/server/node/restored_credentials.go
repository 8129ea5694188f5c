package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// selectRestoredCredentials returns a copy of each of old that is valid at now, under the name of its file. Each of
// initial replaces one that is like it, and gets its ID, which the history has. Join tokens are left out: they are for nodes, and a new cluster has its own.
func selectRestoredCredentials(old, initial []*meridianv1.Credential, now time.Time) map[string]*meridianv1.Credential {
	selected, usedNames := map[string]*meridianv1.Credential{}, map[string]bool{}
	initial = slices.Clone(initial)
	for _, credential := range old {
		if !isValidAt(credential, now) || credential.Role == meridianv1.Role_ROLE_JOIN {
			continue
		}
		if index := slices.IndexFunc(initial, func(other *meridianv1.Credential) bool { return copyScope(other).EqualVT(copyScope(credential)) }); index >= 0 {
			initial[index].Id, initial[index].CreateTime = credential.Id, credential.CreateTime
			initial, usedNames[strings.ToLower(credential.Name)] = slices.Delete(initial, index, index+1), true
			continue
		}
		// A file system may ignore the letter case. No name has a plus sign.
		name := credential.Name
		if usedNames[strings.ToLower(name)] {
			name = fmt.Sprintf("%s+%d", name, credential.Id)
		}
		selected[name], usedNames[strings.ToLower(name)] = credential.CloneVT(), true
	}
	return selected
}

// selectInvalidCredentials returns a copy of each of old that is revoked or expired at now, apart from join tokens. Those get no
// token. Their records name the senders of earlier actions.
func selectInvalidCredentials(old []*meridianv1.Credential, now time.Time) (selected []*meridianv1.Credential) {
	for _, credential := range old {
		if !isValidAt(credential, now) && credential.Role != meridianv1.Role_ROLE_JOIN {
			record := credential.CloneVT()
			record.KeyGeneration, selected = 0, append(selected, record)
		}
	}
	return selected
}

func isValidAt(credential *meridianv1.Credential, now time.Time) bool {
	return !credential.Revoked && (credential.ExpireTime == 0 || credential.ExpireTime > now.UnixNano())
}

// copyScope returns credential without the fields that its cluster assigned.
func copyScope(credential *meridianv1.Credential) *meridianv1.Credential {
	scope := credential.CloneVT()
	scope.Id, scope.CreateTime, scope.KeyGeneration = 0, 0, 0
	return scope
}

package auth

import (
	"github.com/dovetailforge/meridian/api/access"
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// RestoreCredentials is IssueCredentials, but keeps the Id and the CreateTime of a credential that has an Id, which is from a backup.
// The old cluster's token stays invalid, since other keys have signed it.
func (a *Authority) RestoreCredentials(credential *meridianv1.Credential, addresses []string) (*access.Credentials, error) {
	id, createTime := credential.Id, credential.CreateTime
	file, err := a.IssueCredentials(credential, addresses)
	if err == nil && id != 0 {
		credential.Id, credential.CreateTime = id, createTime
		file.Token, err = a.signCredential(credential)
	}
	return file, err
}

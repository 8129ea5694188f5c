package command

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// SetResolver stores, in a TypeResolve command, the credential that sent it.
func (c *Command) SetResolver(credential *meridianv1.Credential) {
	c.Number, c.Payload, c.Flag = credential.Id, []byte(credential.Name), credential.Role == meridianv1.Role_ROLE_INSTANCE
}

// MakeClosure returns the closure that a TypeResolve command stores. It is nil if SetResolver was not
// called, as in every entry of EntryVersion2.
func (c *Command) MakeClosure() *meridianv1.Closure {
	if c.Number == 0 && !c.Flag {
		return nil
	}
	return &meridianv1.Closure{CredentialId: c.Number, CredentialName: string(c.Payload), SessionsOnly: c.Flag}
}

// IsExemptFrom reports whether the command executes as if closure, which may be nil, did not exist.
func (c *Command) IsExemptFrom(closure *meridianv1.Closure) bool {
	return closure.GetSessionsOnly() && !c.IsSessionRequest()
}

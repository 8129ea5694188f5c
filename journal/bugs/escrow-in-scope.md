# A scope that allowed contracts also allowed the checkout of their escrow

It was known from the security documents. An independent tester (a model) of stress and bad input confirmed it, and that the instance credential of `init` has no scope or quota.

**Cause.** One list of accounts covered draws, actors and leases.

**Fix.** `scope.shared_accounts` allows only draws and mints. Existing tokens keep their rights, and must be replaced to gain from it. Two alternatives were rejected. Allowing every draw that the draw locations allow would widen existing tokens. Refusing the checkout of any shared account would break corporations that place orders, which need the lease.

**Still open.** `init` cannot know a game's accounts, currencies or mint rates. Any default scope or quota would refuse programs that follow the released quick start, so its instance credential is unchanged.

**Cost.** A new field of a scope, and an upgrade step for existing credentials.

**Tests.** `TestSharedAccountOfAScopeCanBeDrawnOnButNotCheckedOut`, `TestKnownIssueInitialInstanceCredentialHasNoLimits`.

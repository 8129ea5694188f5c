# The console's token outlived Sign out

**Found by** the testing of release a3c38c8.

**How it showed.** After **Sign out**, the link in the browser's history signed in again. After **Open it there** and **Sign out**, the first node's
address was still signed in. A link pasted into the account field went into the address bar and the title.

**Cause.** The link held the token, and `history.replaceState` does not remove a visit from the browser's database. Each origin has its own
`localStorage`. Every form copied its text into the fragment.

**Fix.** A link holds a single-use code, which its node exchanges for the token. **Open it there** uses such a code, and deletes the first origin's
token before it leaves, because a later page cannot reach the storage of a node that is down. Only the sign-in form accepts a token or a code.
Printing the token for pasting would have needed no server state, but loses the sign-in by one click.

**Cost.** A link works once, for an hour, and not after its node restarts. **Open it there** signs out the first node's other tabs. A link of an earlier
release still signs in, and its token stays in the history until the credential is revoked.

**Tests.** `TestConsoleLeavesNoTokenInTheBrowserHistory`, which reads Chromium's database, `TestConsoleSignOutOnAnotherNodeLeavesNoTokenOnTheFirst`,
`TestConsoleKeepsAPastedCredentialOutOfTheAddress`, `TestCodeIsRedeemedOnce` and `TestCodeExpires`.

# revoke-session reported an unknown outcome for a location without sessions

**Found by** an independent tester (a model) of the clients.

**How it showed.** The command printed "outcome unknown: CODE_SESSION_REVOKED: incarnation 0 of location 77 is not the live session".

**Cause.** The request for the latest incarnation gets code 301 if there is none. The SDK takes that code of a session call as unknown, because an `open_session` may have committed before it.

**Fix.** That request never revokes anything, so the command says that the location has never had a session. It still fails, since the location may be mistyped.

**Cost.** None.

**Test.** `TestRevokeSessionReportsALocationWithoutSessions`.

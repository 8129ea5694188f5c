# Unknown fields of session calls, closures and new credentials were ignored

**Found by** a review (a model) of the [refusal of unknown fields](unknown-action-fields.md).

**How it showed.** `open_session` and `resolve_request` executed with a field that the node does not know. So did the other session calls, and `CreateCredential`, which would drop a newer restriction.

**Cause and fix.** Only actions were checked. All of these now are. **Cost.** None beyond the order of an upgrade: nodes first.

**Test.** `TestOtherChangesWithAnUnknownFieldAreRefused`.

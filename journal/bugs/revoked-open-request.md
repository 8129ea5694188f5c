# A revoked token sent a new request on an open call

An independent tester (a model) of stress and bad input sent the headers of a JSON call, and its body 10 s after the revocation. The mint committed. An open backup stream also delivered files.

**Cause.** The token was checked when the headers arrived. Revocation only cancelled a context, which these paths did not check before they acted.

**Fix.** The gateway checks the context after each JSON body and each gRPC message, before each send and before it submits a unary request. It ends every gRPC stream when the context ends, whatever the handler waits for. No service needs a check of its own.

**Cost.** A check of the context for each message, which was not measured alone.

**Tests.** `TestBodyThatArrivesAfterTheRevocationIsRefused`, `TestRevocationEndsIdleStreamsAndUnfinishedCalls`.

# What credentials, request IDs and budgets cannot do

Each known weakness below was examined for a fix. All arguments are by reading, and no new attempt was built for any of them. Earlier attempts are linked.

## A request ID that an instance has used (K39)

Take two runs. In both, an instance commits a transaction under an ID, and a service then sends another transaction under that ID.

1. The service repeats the crashed instance's action, and its body differs, if only in a time in the metadata. The ledger promises that this does not take effect again.
2. The instance has guessed the service's ID. A fix must make the service's action take effect.

The ledger receives the same messages in both, so no rule satisfies both. Choosing the second [was tried, and committed a draw twice](../bugs/draw-committed-twice.md).

| Option | Why not |
|---|---|
| Compare only the operations | A repeat with a recomputed amount would commit twice, where it is now told of the conflict. |
| Let only a session's commit hold the ID, and not its rejection | A repeat of a rejected action could then commit, after the player was told that it had failed. |
| Refuse name-based UUIDs from instances | It breaks instances that derive their IDs, and protects no other predictable ID. |
| A field by which a service declares its action original | It would work, since it tells the runs apart. But a service must opt in, and can already do so by deriving its IDs with a secret. |

The harm is a refusal, and it is true: code 105 says that this body has not committed, and the service can take another ID. The three SDKs make IDs with 74 bits from a cryptographic generator, so a program
that uses their default is not exposed. The project's own tools, whose IDs are predictable, move to the next ID of a sequence. `TestKnownIssueInstanceUsesUpRequestIDWithActionOfSameType` remains.

## Two results under one ID (K27)

The nearest promise is that retries with the same request ID take effect at most once. It holds. An ID has two results only if the actions differ in type and in whether they have a session, such as an instance's checkout and
a service's payment. Neither is a retry of the other, each takes effect once, and each retry gets its own result for ever. A resolution that could mean either gets the one that its fields name, and code 105 instead of a guess.

An instance's closure says `sessions_only`, and keeps what it states: no action with a session commits afterwards.

One result for each ID is easy to build, and was the first release's rule. It would widen the section above to every type: an instance could block a freeze, an import or a ticket by merely resolving its ID.

## A revoked token on nodes that are cut off (K43)

Two nodes of five that reach only each other see the same whether the other three have revoked the caller or were destroyed. In the second case the operator needs exactly these calls: the status to learn what is lost,
`confirm-disk` to resume, and the log to [save the last entries](../bugs/last-node-refused-its-log.md). A node that refuses them can never recover from that loss, and a revocation that waits for every node fails whenever one is dead.
So no rule refuses every revoked caller and serves every valid one.

What the caller gets is bounded. A revocation succeeds only once each shard has logged it, so such nodes hold no shard's majority, and commit and read nothing through a shard. Their log ends where they were cut off, which is data that the
credential could read while it was valid. `confirm-disk` does harm only on a disk that is in fact old. One race is not excluded: a follower that receives entries, but for over 2 s neither the topology nor the time to apply them, can serve
entries from after the revocation. `TestLimitNodesThatAreCutOffTogetherAcceptARevokedOperator` shows the limit on real processes.

## The instance credential of `init` (K42)

The nearest promises are that a scoped credential stays in its scope, and that totals change only by explicit mints. Both hold: its mints are explicit, and the history names the credential, so a [correction](../../docs/corrections.md) can find them.
A scope lists a game's accounts and currencies, and a quota its rates, of which `init` knows none. [Any default](../bugs/escrow-in-scope.md) would either limit nothing or refuse the loot of a program that follows the quick start.
Omitting the file would break that program too, and tempt it to use `operator.json` from the same directory.

## Old keys during a rotation (K45)

The promise is that after the finish no old token and no earlier disk image is accepted, and it holds. During the rotation, a copy of a node's disk has every secret that the node has, so no exchange gives the new keys to one
and not to the other. That needs a second secret, brought to each node by hand, which is what joining new nodes to a restored cluster does.

The finish is refused while a credential is not reissued, or is connected with its old token. An idle service that never got its file sends nothing by which the cluster could notice it. Requiring a call with each new token would
block the finish on every credential that is seldom used. Such a service gets code 102, which changes nothing, and works once it has its file.

## Data directories and join tokens (K46)

No promise covers a machine that is compromised: the replication tolerates crashes, not lies. A node that votes can forge entries whatever keys it lacks, so withholding the authority from nodes, or from those that join, would protect nothing.
A node must start unattended after a power loss, so a key for its disk would lie beside that disk. Encryption belongs to the volume.

Scopes promise to limit what a credential takes and mints. Trades and contracts read the other party's items and pay any player, so limits on reads and recipients would be a new feature that a game's instances could not use.

## Instances that share locations (K47)

The promise is that an instance acts only under sessions of its credential's locations, and it holds. Binding a session to the credential that opened it would protect nothing: whoever has the location may open its next session,
which is how a crashed instance is replaced, and then take over its leases. Separate ranges give the separation.

## Slow readers (K60)

A response that is being read occupies memory until its last byte, and a node cannot know before it answers whether a reader will be slow. With bounded memory, enough slow readers therefore force it to refuse a new one, or to
end one that makes progress. It refuses, with a retryable code, and only for the same credential. [Two attempts](../bugs/slow-readers-hold-response-budget.md) moved the bytes to the kernel, and lost the bound.
Spilling responses to disk would raise the number from about 30 of 1 MiB, but lets a reader fill the disk that the log needs. It was not built. `TestKnownIssueSlowJSONReadersHoldTheResponseBudget` remains.

## One credential's backlog on a shard (K72)

The promises are that one credential cannot shut out others, and that moves above 2 MiB that share a shard run one at a time and delay no smaller one. Both hold, and neither promises an unchanged latency.
A queue that has stood for 500 ms is cut to a few entries, and admits each credential up to an equal part. The 80 ms are the queue that [full throughput needs](admission.md). Running the largest moves together is what took nodes beyond their memory.
The streams of one credential now [take turns](../bugs/large-query-behind-its-credential.md) in the queue of those moves.

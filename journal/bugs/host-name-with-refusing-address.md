# A host name was unusable while its first node was cut off

**Found by** an independent tester (a model) of the export.

**Symptom.** A name had the IP addresses of all three nodes in a fixed order, and the first was cut off from its peers. `export`, `inspect` and `audit` failed after 30 s.
They succeeded with the three addresses as a list.

**Cause.** Each dial took the first TCP connection in the resolver's order. The dialer did not learn of the refusal that followed.

**Failed attempt.** With a random order for each dial, all 6 commands of that case succeeded, one after 21 s. But any faulty node then affects the clients:
with the third node paused, 2 of 2 audits failed and 2 of 3 exports took 21 s, whereas with the fixed order all 3 of each succeeded in 0.1 s.

**Fix.** Each `Client`, feed and connection of `DialGRPC` has a `dial.Rotation`. After a failed handshake or feed attempt, the next dial starts at the following IP address. Otherwise the order is unchanged.
A command that finds no healthy node at its addresses checks all IP addresses of their names concurrently. Connections between nodes and to S3 are unchanged.

**Measured** on three node processes, once each, 10 s after the fault. Each cell is before / after.

| Fault | `export` | `inspect` | `audit` | `status` | `backup` |
|---|---|---|---|---|---|
| First node cut off | failed / 3.1 s | failed / 0.1 s | failed / 0.1 s | 0.2 / 0.2 s | 5.5 / 2.8 s |
| First node paused | failed / 8.1 s | failed / 5.0 s | failed / 2.7 s | failed / 2.2 s | over 35 / 22.7 s |
| Third node paused | 0.1 / 0.0 s | 0.0 / 0.0 s | 0.1 / 0.0 s | 0.2 / 0.2 s | 0.4 / 2.6 s |

The load average was up to 80 on 32 cores. With the fix, a connected `Client` without routing lost no read, and its slowest took 2.2 s at the cut and 6.0 s at the pause.

**Cost.** A command that finds no healthy node takes up to 2 s longer if a name has several IP addresses. A paused node of a name costs a whole handshake timeout, whereas the SDK overlaps the dials of a list.

**Tests.** `TestHostNameWithRefusingFirstAddressConnectsToSecond`, `TestCommandSelectsTheHealthyNodeOfAHostName` and `TestRotationAdvancesOnlyAfterAFailure`.

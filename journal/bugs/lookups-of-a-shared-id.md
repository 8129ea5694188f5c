# Two more lookups confused the results of one request ID

**Found by** a model that read every lookup by actor and request ID, after [an ID could have two results](shared-request-ids.md). An independent tester (a model) found the second too. Neither bug was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The console listed a service's grant twice, and not the instance's order with the same ID. The order's link led to the grant | It completed and linked a record by its request ID | `get_transaction` takes a `transaction_id`. The console and the SDK's descendants set it | `TestConsoleShowsBothTransactionsOfASharedRequestID` |
| `Resolve` reported a service's action as committed, with an instance's result, while that action was still pending or had just got code 400 | The client [remembered](resolve-of-a-shared-id.md) only the actions that had ended unknown | It also considers its pending and its closed actions | `TestResolveOfAPendingActionWithoutASessionReturnsNoResultOfASession` |

The shard's duplicate check had [a third](pending-beside-a-stored-result.md). The other lookups select the right record: `resolve_request`, the lookups beyond a mint quota and in the archive, the provenance, and the
IDs of tickets and imports.

**Cost.** One field in the API.

# The SDK replaced an ID that the caller had set

**Found by** an independent tester (a model) of the clients.

**How it showed.** A payment with an unknown outcome was built again, with the first request's ID and another timestamp in its metadata. The SDK gave it a new ID, and it paid twice.

**Cause.** "Assigned by the SDK" was a mark in the spare capacity of the ID's slice, which travelled with the slice into any action.

**Fix.** An ID counts as assigned only while its action also points to it. Hashing the action's address into the mark was rejected on paper: an address is reused
after a collection, and a pooled action that gets one of its own earlier IDs back would still lose it. Never replacing an ID, as 6646bba did, would break programs that
reuse a request as a3c38c8 documents.

**Cost.** One more byte for each ID, and a reflective access to the action in each `Submit`.

**Test.** `TestAssignedIDThatTheCallerSetsIsKept`.

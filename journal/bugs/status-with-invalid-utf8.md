# A rack name with invalid UTF-8 broke the status

**Found by** an independent tester (a model) of bad input, by reading. It was reproduced in a unit test.

**How it showed.** With a Latin-1 byte in one node's location, the status could not be encoded as JSON.

**Cause.** Neither the flags nor the generated decoder check the encoding, and the JSON encoder does.

**Fix.** The status shows U+FFFD for such bytes, in locations and warnings. Refusing them in `ValidateLocation` was tried first, and dropped: each start calls that, so a node that already has such a name could not start again.

**Cost.** Two names that differ only in such bytes look the same in the status.

**Test.** `TestStatusOfANodeWithInvalidUTF8HasAJSONForm`.

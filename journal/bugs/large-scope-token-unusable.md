# The SDK could not connect with the largest tokens

**Found by** an independent tester (a model) of the clients.

**Symptom.** Five lists of 64 ranges with large IDs gave a token of 8,620 bytes. HTTP accepted it, but the SDK and the CLI failed with EOF after 30 s.

**Cause.** The framed protocol limits its first frame to `auth.MaxTokenBytes`, which was 8,192.

**Fix.** The limit is 12 KiB. Tokens that were already issued work.

**Cost.** A connection's first frame can be 4 KiB larger. The limit on input before a valid token is unchanged.

**Test.** `TestLargestTokenConnects`, with a token of about 8,730 bytes.

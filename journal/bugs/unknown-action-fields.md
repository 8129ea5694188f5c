# Unknown fields of an action were ignored

An independent tester (a model) of the record of requests found by reading that a guard of a newer client would be dropped, and the action would commit. Another saw an unknown field of `RequestBatch` end a stream.

**Cause.** Protobuf decoders keep unknown fields aside, and the compiler never looked at them. The scanner of batches took any other field for damage.

**Fix.** One pass over the encoding, with tables built from the descriptors, refuses a request with an action and an unknown field at any depth (code 100). The scanner skips unknown fields of a batch. JSON already refused them.

**Cost.** A second pass over each request, not measured. Nodes must be upgraded before clients use a new field.

**Tests.** `TestActionWithAnUnknownFieldIsRefused`, `TestUnknownFieldsOfABatchAndOfAReadAreIgnored`.

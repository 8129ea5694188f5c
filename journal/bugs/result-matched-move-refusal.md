# A committed move was taken for a refused one

**Found by** a review (a model).

**Symptom.** A transaction moved an item, and had one `burn_money` with `up_to` for each character of the shard's refusal of a large move, with the character's code as the amount.
On real processes with a busy queue of large moves, it committed once and got code 201. That code promises no outcome, so the effect was a needless wait or retry.

**Cause.** The gateway searched the encoded response for the refusal's text, and queued the transaction for a repeat under the same ID. An `ActionResult` has no text, but it packs `burned_amounts` below 128 as single bytes.

**Fix.** The gateway decodes a response that has those bytes, and compares its error's message. The same transaction then got its result.

**Cost.** One decoding for each refused move.

**Test.** `TestResultThatEncodesTheRefusalMessageIsNotQueued`.

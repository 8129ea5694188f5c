# A mint quota allowed twice its amount in a minute

**Found by** a review (a model), and reproduced in a unit test.

**How it showed.** With a quota of 100, which the manual calls the most in a minute, 101 units were minted in 700 ms. By calculation, a minute could have almost 200.

**Cause.** The quota was a token bucket that started full and gained one more quota each minute.

**Fix.** A sliding window: a mint counts for 60 s from the end of its interval of 100 ms.

**Cost.** A caller that has used its whole quota at once waits a minute for any more. A node keeps about 600 charges of 24 bytes for each credential that mints without pause.

**Test.** `TestNoMinuteHasMoreMintsThanTheQuota`.

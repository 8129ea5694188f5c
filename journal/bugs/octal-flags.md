# Zero-padded flags were octal

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `confiscate 01077 --to 01000` took from account 1077 and paid account 512.

**Cause.** The flag library parses integers with the base that their prefix implies.

**Fix.** Each program wraps all its integer flags in one place, so a new flag cannot miss it.

**Cost.** A flag no longer accepts `0x`, `0o` or `0b`.

**Test.** `TestEveryIntegerFlagIsDecimal`.

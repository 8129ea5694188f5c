# No error named UTF-16 without a byte order mark

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** A catalog, import, plan or workload in that encoding gave a syntax error about a character that no editor shows.

**Cause.** Each of the four readers passed the NUL bytes to its parser.

**Fix.** All use `internal/base/textfile`, which refuses a NUL byte in the first character and names the encoding. It does not guess the byte order.

**Test.** `TestEveryInputFileNamesUTF16WithoutByteOrderMark`, `TestReaderDecodesOrNamesTheEncoding`.

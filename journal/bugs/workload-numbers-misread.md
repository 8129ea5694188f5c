# A workload's numbers were misread

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** `instances: 0100` was 64, `corporations: 2.500` was 2, and `streams: {Peak: null}` removed nothing. No error said so.

**Cause.** The YAML library reads a leading zero as octal, and truncates a fraction for an integer field. It has no option against either.

**Fix.** The loader walks the document beside the workload's type, and names the line and the field. Both spellings are ambiguous (`200.000` may be two hundred thousand), so they are refused and not converted. `2e9` stays valid.
Rewriting the values before decoding would have lost the line numbers of the library's own errors. Catalogs and imports are JSON, whose parsers refuse both.

**Test.** Ten cases in `TestErrorsNameTheCause`.

An independent tester (a model) found that the first version panicked on an alias as a key. That is an eleventh case.

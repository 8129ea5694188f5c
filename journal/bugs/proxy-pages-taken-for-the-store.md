# A proxy's answers were taken for the store's

## Symptom

An independent tester (a model) put nginx before a bucket of 57a4dd7e. Its 404 page made `--retain` delete intact bases. When it dropped `Range`, replicas deleted history that they then could not read. A review had predicted both.

## Cause

minio-go turns any 404 into `NoSuchKey`, and any well-formed page into an empty listing. `ReadObject` took the body of a response with status 200 for the requested range, and each read-back starts at offset 0.

## Fix

The client's transport fails a 404 without an S3 error code, and a listing that is no `ListBucketResult`. Such a request is repeated, and then counts as an outage. The errors of minio-go do not say whether it has guessed the code, so the check is below it.
`ReadObject` skips to its offset by `Content-Range`, and only the object's stated size proves a truncation. Failing instead would have left the history that was already deleted unreadable.
Two other mismatches with S3 went with it: `ConditionalRequestConflict` is repeated, and `NoSuchKey` is a successful deletion.

A listing is parsed twice. Behind a proxy that ignores ranges, a read transfers up to a whole object. A URL that is no bucket now looks like an outage, whose error says so.

## Test

`response_validation_test.go`. All four tests fail on the old code.

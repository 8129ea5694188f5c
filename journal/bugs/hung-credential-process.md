# One hung credential_process stopped the archive and the backup

## Symptom

An independent tester (a model) found it on real processes of 57a4dd7e. After one run of the process had hung, no call of the bucket returned, and SIGTERM had no effect. A command without an argument, or with quotation marks, was refused.

## Cause

minio-go runs the process without a timeout, under the mutex that every request takes, and splits its command at all white space.

## Fix

The project's provider runs the process itself, for up to 15 s and until the node stops, and leaves all other kinds of profile to minio-go. The 5 s of a request would never let a slower process finish.
`sh -c` was not used, because the container's image has no shell. A profile with plain keys is now parsed twice for each request.

## Test

`TestHungCredentialProcessDoesNotBlockLaterRenewals` and `TestCredentialProcessMayHaveQuotationMarksOrNoArgument`.

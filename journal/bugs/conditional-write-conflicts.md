# A refused conditional write discarded a base, or ended the follower

**Found by** an independent reviewer (a model) of the design, and an independent tester (a model) of the backup tools.

**Symptom.** One S3 reply of 500 for a stored part restarted the base. Of two followers that started together on an empty location, one exited.

**Cause.** The client library repeats the upload, and gets 412 for its own object. Any error of the first increment was permanent.

**Fix.** After 412 the store reads the object, and succeeds if it is equal. The first write's error is permanent only if the location is still empty afterwards.

**Cost.** One read for each conflict.

**Tests.** `TestCreateObjectSurvivesALostReply`, `TestFollowersStartTogetherOnAnEmptyLocation`.

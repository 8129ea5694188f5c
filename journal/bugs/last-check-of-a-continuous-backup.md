# One failed read made a complete backup exit with an error

**Found by** a developer (a model), with a mock bucket that fails some requests.

**How it showed.** An interrupted `backup --follow` exited with status 1, although the backup was complete.

**Cause.** After its last increment the command checks that the location has every object. The earlier checks are repeated by the command's loop, but nothing repeated a failed read of this one.

**Fix.** That check repeats failed reads and listings, as a restore does, until 10 s after the interruption. The check at the start still fails at once, so that a wrong location is reported quickly.

**Cost.** If the location fails for good just then, the command takes up to those 10 s to exit.

**Test.** `TestLastCheckOfTheLocationRepeatsFailedReads` fails without the fix.

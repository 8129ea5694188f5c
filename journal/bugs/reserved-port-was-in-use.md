# A local node's reserved port was in use

**Found by** `TestScenarios/rack-loss` in CI, once: its first node could not listen on the port that the test had just reserved.

**Cause.** Not confirmed. A reservation listens on the port for a moment. By reading, a process that another goroutine forks in that moment holds the listener until its exec, which can take long on a busy machine.

**Fix.** On Linux, no fork starts during that check. No test shows it.

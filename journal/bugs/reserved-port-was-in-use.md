# A local node's reserved port was in use

**Found by** `TestScenarios/rack-loss` in CI, once: its first node could not listen on the port that the test had just reserved.

**Cause.** A reservation listens on the port for a moment. A process that another goroutine forks in that moment holds the listener until its exec, which can take long on a busy machine.

**Fix.** On Linux, no fork starts during that check. Beside three forking goroutines, 1,690 of 654,915 probes found the port in use without the lock, for up to 22 ms, and none of 452,611 with it.

**Test.** `TestForkedProcessDoesNotKeepTheListenerOfAProbe` failed 5 of 5 runs without the lock.

**The fix was incomplete.** An independent reviewer (a model) found that this test failed in 64 of 169 fresh processes. I had only repeated it within one. Go tests its support for pidfds once, at the first start of a process, and forks for that
without the lock. A probe now has that test done first, and 112 of 112 passed.

**Seen again.** One later run of the README's test command failed in the same way. A tester's harness, which makes no reservations, was starting clusters on fixed ports that include this one.
That is the likely cause, but its logs of that time were deleted. A reservation cannot exclude such programs.

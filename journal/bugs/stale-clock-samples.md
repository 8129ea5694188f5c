# Old clock samples counted as fresh

An independent tester (a model) of the core paused the time server while another clock was a day ahead, and resumed it 10 s after that clock's correction, with its own a day ahead.
At no instant was more than one clock of three wrong, yet timestamps went a day ahead for good. By reading, the tester also suspected a suspended server, which a simulation confirmed:
after a suspend of a minute in which its frames were lost, it set all nodes back by a minute.

**Cause.** A sample was dated by its arrival, although the frame may have waited in a socket. A suspend was detected only by an echo, which a peer sends for just 5 s after the last frame.

**Fix.** A sample is dated by its echo, and counts only with one. A node also detects a suspend when a peer's monotonic clock has gained on its own. It then gives its time to no other node
until that is confirmed. A node that has the time does not prefer a server after only one reply, since that server may not have detected its suspend yet.

**Cost.** A start needs one more poll, 25 ms in a small cluster. A node that starts and reaches a resumed server before any other node does may still take its time, for about a second.

**Tests.** `TestDelayedSampleDoesNotJoinALaterWrongClock` and `TestServerThatLostFramesInASuspendDoesNotSetOthersBack`.

# One reader took the response budget, or the queue of a leader

An independent tester (a model) of stress and bad input held up to 123 of the 64 MiB of the response budget with 3,000 unread streams, which refused the inventory reads of everyone. With 21,000 slow queries it had half of the actions of another credential refused.

**Cause.** Small responses are never refused, and nothing ended an unread stream. On the leader, queries waited in the slots that actions need.

**Fix.** What a credential holds above its half no longer counts against others, and its streams that are unread for 5 s are ended. A leader counts actions, reads and queries separately.

Within each kind, other credentials have [a reserve](credential-took-all-leader-slots.md).

**Cost.** A client whose stream is ended must reconnect.

**Tests.** `TestUnreadStreamsAboveTheirShareBlockNobodyAndAreEnded`, `TestQueriesAndReadsLeaveTheSlotsOfActions`.

# A late grant stayed held after an outage of over a minute

Found by a model tester of the core. An acquisition and a claim were in flight when their partition stopped committing for 65 s. Their records committed afterwards, and both locks stayed held for half an hour.

**Cause.** Only the reply has the lease id, and the client asked for it for 30 s after the timeout. Asking for longer would not help, because the primary discards the request id after 90 s.
The same gap followed any other unknown outcome, such as a discarded origin, and a claim that was repeated across a restart of all replicas. That may explain an earlier report, which was not reproduced.

**Fix.** The client then sends a cancellation with the call's secret instead of a lease id, and repeats it until it is answered or the lease must have ended. The primary looks for that secret among the locks with the
name or the claim's prefix, and releases nothing else. A node of an earlier build finds no such lease, and does nothing.

An index of all leases by secret would serve any prefix, but costs memory for every lease. A search of all leases would let one caller block the event loop.

**Conditions.** A secret that the caller supplied may belong to other holds, so such a grant still lasts for its period. The search covers the first 16,384 locks under the prefix.

**Cost.** One more write after an acquisition with an unknown outcome.

**Test.** `LongOutageTest.releasesOnlyTheGrantsThatCommitAfterTheirCallsHaveEnded`.

## The cancelled acquisition that kept its lock

A model tester's audit of an earlier commit found one of 3,839 cancelled or timed-out acquisitions whose lock stayed held. That run's history is gone, so its cause cannot be proven.

The audit's step was added to a copy of the simulator, with a period of an hour and the requirement that a running client's lock is free at the end. In 400 seeds with 226,364 such acquisitions, no lock stayed held.
With only the cancellation by secret disabled, 2 of the same 400 seeds left one held. So this bug produces that symptom under random faults, and no other cause appeared.

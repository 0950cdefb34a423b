# An acquisition that held its lock reported no effect

**Found** by a model tester who followed other testers' leads. A grant arrived late in its period, and the link failed again. The
Python and Go clients failed with `unavailable`, while the lock was held under their label.

**Cause.** An acquisition is a series of calls, and it passed on the error of the last. That was the first renewal here. A wait
also forgot an earlier `outcome_unknown`, and a waiter that could not send its next request was still queued.

**Fix.** The loop remembers that a grant is possible: after a grant, an unknown outcome, a grant that has ended, or a failure
while it has a `wait_id`. From then on its only failure is `outcome_unknown`. A prefix deletion had the same mistake after its
first page, and follows the same rule.

**Rejected.** Releasing the grant in the background. The failure means that no server is reachable, and the lease expires within
its period anyway.

**Cost.** A wait or claim that met an unknown outcome ends with `outcome_unknown` instead of `lock_held` or no job.

**Tests.** `test_failure_after_possible_grant_has_unknown_outcome`, the two tests after it, and their Go namesakes.

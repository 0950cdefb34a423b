# Python and Go lock waits ended with the wrong result

**Found** by a model tester of the clients, who saw the first under faults and read the second in the code. Neither has a script.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A wait ended with `lease_not_found` instead of `lock_held` | The wait's own lease had expired when its time was over, and the last error was passed on | Both clients report `lock_held`, unless a grant may exist |
| Python returned a held lock after `close()` | The response arrived after `close()` had marked the known locks as lost | It raises `outcome_unknown`, and the grant expires. Go's lock was already lost in that case |

**Cost.** None.

**Tests.** `test_wait_whose_own_lease_ends_reports_lock_held`, its Go namesake, and `test_grant_that_arrives_after_close_is_not_returned`.

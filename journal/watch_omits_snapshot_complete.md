# An HTTP watch never flagged the end of a small state

**Found** by a model tester of the HTTP API and its clients. No batch of a watch had `snapshot_complete`, unless its state took
several batches. A caller could neither wait for the flag nor assume that the first batch was complete.

**Cause.** The flag marks the change from an incomplete cursor to a complete one, and a watch started as if its cursor were
complete.

**Fix.** A watch starts inside its snapshot unless it resumes from a complete cursor. A snapshot that replaces an expired cursor
and fits one batch had the same gap, so a batch with snapshot rows and a complete cursor has the flag too.

A named consumer's snapshot is complete only when all instances have committed it, which no batch can tell. `GET
/v1/consumers/NAME` does, and the manual now says that its batches lack the flag.

**Cost.** None.

**Test.** `HttpResumptionTest.flagsTheEndOfAWatchsStateAndKeepsItsIdOnResumption`.

# The application cursors of a periodic job expired

Found by a model tester of the connectors. A job ran a filtered consumer with application cursors until it was caught up, every 6 s, under a retention of 30 s. Each run reported a lag under 2 s, and the
fourth or eighth failed with `CURSOR_EXPIRED`.

**Cause.** A run under 10 s offered the cursors of shards without changes only once, after its first batch. It finished by Tenure's copy, which was ahead of them, and the lag was measured on that copy too.

**Fix.** That of [the skipped changes](application_cursors_skip_changes_after_snapshot.md): the copy is what the application has stored, and a shard short of the target is offered at every advance.

**Cost.** As there.

**Test.** `RestoredOutputTest.finishesOnlyOnceTheApplicationHasStoredTheTarget`.

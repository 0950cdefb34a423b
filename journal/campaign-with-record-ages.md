# The campaign that made record ages the default

[Record ages](record-ages.md) needed 74,000 seeds with their checks against true time. [An earlier campaign](campaign-of-0.3.0.md) had run 27,000.

## Failures on 974cac74

Half of its 29,000 seeds, from 18000000 on, used ages. None failed on the end of a lease or TTL.

| Seeds | Cause | Change |
| --- | --- | --- |
| 18001766, 18007695, 18011176, 18012497, 18013648, 18022303, and the earlier 17206200 | A cursor below the floor expired, and a replica with older history joined after the reader had asked. No reader can wait for that, and the floor is the promise | Below the floor, `FeedMatchesLog` counts only the members that have been in sync since the oldest epoch that a node knew when the reader opened. My first version counted a member that had left and returned, and still failed 18022303. At or above it, nothing changed |
| 18006251 | The simulator flipped a bit at an offset of a file's previous version | It skips a file whose rename is in progress |
| 18018664 | A flipped bit destroyed the journal's last batch after the state had been flushed. The log no longer led to the state, so start-up reset it, with its older history | **A new exemption** in `HistoryIsKept`, beside that for a state of another time. It is one damaged copy, which R19 reports. Keeping its records would need an archive pass before start-up continues, which [it now has](lost-last-batch.md) |
| 18025146, and the earlier 17201565 | On the shared clock, a record that follows a freeze has too early a time, and is trimmed that much early | None. Both seeds have `record_ages=false`, and ages exclude it by rule 1 |
| 18026426 | The simulated operator restarted a damaged primary before each forced recovery, and raced with its promotion for ever. The runbook has no such restart | It tries the documented command first, which succeeds |

I first blamed 18018664 on a damaged manifest, and then on a manifest that overtakes the journal. Printing the flipped files refuted both.

Three broken variants were no longer caught once ages were the default, because they break only the shared clock. Their scenarios now run on both clocks.

## Later commits

| Commit | Seeds | Failures |
| --- | --- | --- |
| 5cb6ccf0, with ages as the default | 14,000 | 18204773: an older map cancelled a learner's snapshot, so a drain never ended. Fixed in f78f89b7 |
| 7d17652d | 1,000 | About one in a hundred: new channels without a session were replaced in a tight loop. Fixed in 9532dd07 |
| 345671ca | 1,800 | A key with an intent expired after its transaction had replaced it (18300771, a wrong answer; bd3e6a31). One lease was renewed twice in a record (two seeds; b59ddd01). Six times a new liveness check counted intents that a forced recovery had lost |
| 1f17a7d7 | 3,000 | None |
| d1654299, after the change of the default | 8,000 | 18504302, [since corrected](lost-last-batch.md#seed-18504302): a forced recovery from a replica that ended one record earlier lost a transaction's put, and its intent was then resolved again. That is what T12 asks for, so `WriteResultsMatchLog` is probably wrong to count the lost put |

Without the last row, and with the earlier 27,000, that is over 75,000 seeds, **spread over several commits rather than run on one.** At least half of each were set to use ages. None failed a check of ages, deadlines or exclusion.
The new code's three bugs each showed in at most one seed of a hundred, after their authors' 60 to 200 seeds had passed. A campaign that follows the newest commit found them within minutes.

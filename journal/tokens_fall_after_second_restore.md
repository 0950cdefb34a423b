# Tokens fell at the second restore of a backup

`tokens_fall_after_second_restore` was found by an earlier review, and reproduced by a model tester in three ways: a slow clock at `init`, a slow clock
at a forced recovery, and a restart of the first restored cluster within 16 s.

**Cause.** Only the clock index orders restores. A slow clock made `init` start below the earlier restore, or made a recovery skip 2^40 ahead of the later one. A restart skipped the
first window of 2^24 indexes, which is 17 s of the clock index.

**Fix.** No single clock decides: `init` takes the median with the managers' clocks, and a recovery [compares two clocks](tokens_fall_after_recovery_on_fast_clock.md). A time far behind the backup's is refused.
A restored cluster's first window is 2^18 indexes, by the new field `follows_clock_index` of its first Raft entry.

| Option | Verdict |
| --- | --- |
| Record each base index in the backup's directory | Fails for a read-only directory and for another copy, and a step above the record puts the cluster ahead of the clock |
| Start a constant ahead of the clock | Both restores add it |
| Serve only once the clock has passed the window | Right, but delays every small restore by 17 s |

**Limit.** If most clocks are wrong together and still later than the backup, two restores have inputs that no rule can order.

I first kept a forced recovery's margin of 2^24 above the highest reported index, taking a restore within 17 s of it for unrealistic. The script's `--recovery` case does just that, and
still failed. The limit index already bounds what such a cluster has issued, so it needs no margin.

**Test.** `ManifestTest.refusesAClockThatIsFarBehindTheBackup`, `GroupClientTest.outvotesOneWrongWallClock`, `RecoveryBaseIndexTest` and `RestoredClusterIndexTest`, whose bound lost its allowance of a minute.

## A lead that the backup does not show

A cluster's indexes can be ahead of the clock index: earlier builds skipped 2^44 at some restores, and wrong clocks can set any base. A restore of a later backup sees that lead, and starts above it. A restore of an earlier backup has only that backup and the time as inputs.
They are the same whether or not a lead followed, and a lead can have any size, so no base that is computed from them is above every token. Only an operator who still has the later backup, or the fenced resources, knows more.

A constant added to the clock index would cover the leads of earlier builds, but not those of wrong clocks. It was rejected by calculation: lease ids repeat beyond index 2^49, which is 18 years of the clock index.
Each skip that it covers costs 204 days of those, all clusters would pay, and a tool of 0.2.0 would then restore below a cluster of this release. The limit is in `docs/limits.md`.

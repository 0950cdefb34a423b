# A learner's uncommitted entry prevented every election

**Found** by reading, and reproduced on processes by a model tester of the known bugs.

**Symptom.** During `manager replace` the leader appended an entry of 660 KB, and then the learner's promotion. Only the learner received the large entry before a power loss, and the leader lost it.
All four managers ran again, but elected no leader until the learner was stopped.

**Cause.** A cold start votes only for a log as new as the newest, so a learner must not get uncommitted entries. The leader lifted that limit as soon as it had appended the promotion,
but an append ends at 512 KiB. The learner thus had the newest log, and was no voter in it.

**Fix.** An append ends at a committed entry, or includes its receiver's promotion. It exceeds the size target for that, up to the frame limit; beyond that it ends at the commit index.
The store writes an append as one batch, so a power loss cannot split it.

Ignoring a learner's log in the cold start would be wrong: the leader counts the learner's acknowledgement once the promotion is appended, so it may have the last copy of a committed entry.

**Cost.** None in practice. With over 7 MiB of uncommitted entries before a promotion, the earlier voters must commit some of them without the new one.

**Test.** `RpcCodecTest.endsAppendAtCommittedEntryOrFromReceiversPromotionOn`.

# Tokens fell after a forced recovery on a fast clock

`tokens_fall_after_recovery_on_fast_clock` was found by a model tester of the fixes to restores. With the operator's or the leader's clock an hour ahead, a
recovery started above the next restore.

**Cause.** [The fix for slow clocks](tokens_fall_after_second_restore.md) took the later of the two clocks.

**Fix.** The leader takes the earlier one, unless it is behind the reported indexes. A clock that is too slow does no harm, because the limit index bounds what the lost history issued.

**Test.** `RestoredClusterIndexTest.staysBelowLaterRestoreAfterForcedRecoveryWithOneWrongClock`.

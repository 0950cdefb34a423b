# A TTL ends late after four freezes and a failover

[Record ages](record-ages.md) fixed this bug at feature level 3, and its script is deleted. It was known from [the fix for two freezes](ttl_ends_late_after_second_freeze_and_failover.md).
On real processes, a key ended 15.1 s late after four freezes, and 0.1 s late after three.

**Cause.** A follower keeps the samples of three freezes. A higher limit would only move the trigger, and no other fix was attempted.

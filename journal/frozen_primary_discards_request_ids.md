# An HTTP retry applied twice after a freeze of the primary

**Found** by a model that read the code, and then reproduced on real processes. With the manager paused, a primary was frozen with its clocks for 105 s. It took a put with an idempotency key
before it heard its secondaries. A retry 1 s later got another version.

**Cause.** Request ids expire after 90 s of partition time. The put's record had the lagging time, and the next record had the secondaries' time, so it expired an id that was a second old.
A shorter freeze shortens the retention by its length, so 50 s sufficed. An attempt that was frozen together with the primary also outlived its id. Java calls were safe, because of [the discard floor](discard-floor.md).

**Fix.** Each replica keeps an expired id until it has had it for 85 s on its own clock, which is the length of a key's window. Only attempts with an idempotency key see such an id.
It stays in the stored segments, so a restart or a snapshot keeps it. The digest and the discard floor ignore it, so replicas of both versions agree, and no format changes.

| Rejected | Why |
| --- | --- |
| Evaluate each keyed write after a round trip, like one with a TTL | It slows every write of Python and Go, and misses the attempt that was frozen with the primary |
| Refuse unknown keys after a jump | It blocks new writes, and a later primary does not know of the jump |
| Let a jump expire nothing on any replica | Replicas of two versions would have different digests |

**Cost.** Replayed or restored ids look new, so after a restart or a catch-up they can stay for up to 85 s longer. At most the 12 newest intervals of 10 s with writes are retained that way, against 10 without it.
Each freeze can use up one of the two spare intervals.

**Tests.** The four `repeatsResult` tests of `IdempotentWriteTest`, with a broken variant. `RequestTableTest` compares a replaying replica with a prompt one, and bounds the memory.

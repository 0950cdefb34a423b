# A frozen gateway or a delayed attempt applied an HTTP write twice

**Found** by a model tester of the known bugs, and by one who checked recorded histories. An increment waited for 105 s in a
gateway that was frozen with its clocks, or in a proxy. The caller had repeated it elsewhere, and the counter became 2.

**Cause.** A result is kept for 90 s. Only the gateway's own clock dated an attempt, so a late one looked like a new call.

**Fix.** A keyed request carries a window on the primary's wall clock, outside which an unknown key is refused. A caller dates all
attempts by the first, and the window runs from 5 s before that date to 80 s after it. The caller's clock needs no trust: the
refusal has the primary's time, and Python and Go adopt it, but never within a call of which an attempt may have taken effect.

The gateway dates an undated attempt by its own wall clock at the arrival, and ignores a step that follows it. After a freeze that
clock is behind, so the primary refuses. The gateway then uses the primary's time for later arrivals.

(Undated attempts have since been [refused](delayed_http_attempt_applies_twice.md), which removed that part.)

**Rejected.** Monotonic clocks alone: a gateway has no earlier sample of a primary that it contacts for the first time, so each
write would need a round trip to a third node. Keeping the highest discarded date per partition: it changes the stored format, and
needs a limit on dates ahead, and so a wall clock, anyway.

**Conditions.** The servers' wall clocks agree within 5 s; otherwise only the earlier protection remains. An undated attempt that
arrives after its record has gone has the same bytes as a new call, so no server can refuse it without keeping every key for ever.

**Cost.** 16 bytes per keyed request, which an older node ignores. A caller with a wrong clock needs one more round trip. A server
that is over 10 s behind refuses undated attempts for about 2 s each hour.

**Tests.** `IdempotentWriteTest.dropsAttemptThatWaitedInFrozenGatewayBeyondItsRequestId`,
`HttpResumptionTest.appliesAnUnknownKeyOnlyNearItsDate`, `WallClockBoundTest`, and each client's test of dating.

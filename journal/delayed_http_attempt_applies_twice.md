# An undated HTTP attempt applied twice after a long delay

**Found** by a model tester of recorded histories: a copy of an increment arrived 105 s after the first attempt, and the counter became 2.

**Cause.** A request id is discarded after about 90 s. A later attempt without a date has the same bytes as a new call.

**Wrong conclusion.** This file used to say that no fix exists short of keeping every id for ever. That holds only for a server that accepts undated attempts.

**Fix.** An `Idempotency-Key` without `Tenure-First-Attempt-Ms` gets 400. Python and Go already sent the date, and a `curl` caller needs one more header.
That deleted `WallClockBound`, by which a gateway [dated such attempts itself](frozen_gateway_applies_write_twice.md), and with it the refusals of about 2 s an hour on a server whose clock is behind.
A primary still accepts the windows without a start that gateways of 0.2.0 send during an upgrade, and the simulator still sends them.

**Rejected.** A date inside the key, as in a UUID of version 7, saves the header but refuses the random UUIDs that most libraries produce, with a less obvious remedy.

**Test.** `HttpResumptionTest.refusesAnIdempotencyKeyWithoutADate`.

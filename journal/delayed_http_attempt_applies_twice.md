# An undated HTTP attempt applies twice after a long delay

This bug is open, and `verification/known-issues/history/delayed_http_attempt_applies_twice.py` shows it. A model tester of recorded histories found it.

**Cause.** A request id is discarded after about 90 s. A later attempt without a date has the same bytes as a new call, so no fix exists short of keeping every id for ever.
[Dated attempts and frozen gateways](frozen_gateway_applies_write_twice.md) are fixed.

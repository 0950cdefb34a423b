# An HTTP wait that had missed its turn was reported as still queued

**Found** by a model tester of recent fixes. A caller waited under a shared lease with `keep_queued`, and was absent at its turn. Every later request got `lock_held` with a `wait_id` at once,
beside a free lock, so the documented loop spun for ever. Without `keep_queued`, the same request got `stale_token`.

**Cause.** A regression of [the fix for repeated waits](repeated_lock_wait_changes_result.md). The step that ends a wait had no effect, because the claim was gone. The server took that for
another copy's record of "stay queued", although its own poll had just shown the end. Without `keep_queued` no grant was recorded, so the server had to assume one.

**Fix.** A request whose poll has shown the end returns no `wait_id`. Under a shared lease, every request with `wait_id` now records its grant before delivering it. So a record without a grant
proves that the request had no effect, and it gets `lock_held`.

**Conditions.** If the wait ends between two attempts with one key, both get `lock_held`, but only the first has a `wait_id`. A repeated wait with neither `keep_queued` nor `wait_id` that
has missed its turn still gets `stale_token`: telling it from an ended grant would cost every waiter a commit.

**Cost.** One more commit before the last request of a series under a shared lease learns of its grant.

**Tests.** `HttpHoldTest.returnsNoWaitIdForAContinuedWaitThatHasEnded` and `refusesARepeatedContinuedWaitWhoseGrantHasEnded`.

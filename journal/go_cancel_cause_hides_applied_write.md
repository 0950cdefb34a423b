# Go reported an applied write as a definite refusal

**Found** by a model tester of the HTTP API and its clients. A put under `lock.Context()` failed with `stale_token` although the
key was written. Calls that shared an `errgroup` context got another call's `condition_failed`.

**Cause.** `net/http` returns the cause of a canceled context. If that was a `*tenure.Error`, `call` found it with `errors.As`,
and took it for the server's recorded answer. A `not_found` cause made `Get` report an absent key.

**Fix.** Every failure of the transport is wrapped where it occurs, as an `unavailable` that is marked unanswered. `HasCode` reads
only the outermost code, and the retry loop counts the attempt as possibly applied. `Commit` returned the cause itself for a
context that was canceled before the call, and now wraps it too. `errors.Is` still finds the cause.

**Cost.** None.

**Test.** `TestCancellationCauseIsNotAnAnswer`.

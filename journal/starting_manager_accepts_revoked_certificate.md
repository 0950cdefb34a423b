# A starting manager accepted a revoked certificate over HTTP

Found by a model tester of [the fix for restarted managers](restarted_manager_accepts_revoked_admin.md). `/metrics` answered a revoked certificate for 0.03 to 0.17 s after each of 8 starts.

**Cause.** The HTTP server started beside the thread that opens the store, and so before the store's revocations were read.

**Fix.** With security, `/metrics` answers 503 until the first attempt to open the store has ended. It is the only route that needs a credential.

**Failed attempt.** At first the whole HTTP server waited. A model tester showed that `/healthz` then gave no answer during a slow start (`starting_manager_refuses_liveness_probe`), so a liveness probe could restart the manager.

**Test.** `ManagerProcessTest.reportsTheAttemptToOpenItsStoreWhenItHasEnded` checks the flag. Only the testers' two scripts showed how the HTTP server uses it.

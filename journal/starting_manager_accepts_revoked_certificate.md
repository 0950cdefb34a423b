# A starting manager accepted a revoked certificate over HTTP

Found by a model tester of [the fix for restarted managers](restarted_manager_accepts_revoked_admin.md). `/metrics` answered a revoked certificate for 0.03 to 0.17 s after each of 8 starts.

**Cause.** The HTTP server started beside the thread that opens the store, and so before the store's revocations were read.

**Fix.** It starts once the first attempt to open the store has ended.

**Cost.** A manager's probes are refused during that time.

**Tests.** `ManagerProcessTest.awaitsStoreOpeningUntilTheStoreIsOpen` and `awaitsStoreOpeningUntilTheOpeningHasFailed` check the wait. Only the tester's script showed that the HTTP server uses it.

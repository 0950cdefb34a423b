# An interrupted Python acquisition was renewed for ever

**Found** by a model tester who tried failures reported against other systems. A SIGALRM timeout raised during `acquire_lock`. In
about a tenth of those calls the lock stayed held, although no caller had it.

**Cause.** The constructor started the renewal thread, and nothing stopped it if a later step raised.

**Fix.** The threads start, and the result is built, inside one `try` that stops the renewal on any exception. No call follows it,
and Python delivers signals at calls.

The first run of the tester's script then failed with a `KeyError`: an interrupted `Thread.start` can hide the handler's exception behind one. The
client now raises the original.

**Rejected.** Letting an unreachable `Lock` expire: a program may hold a lock for its whole life without keeping the object.

**Cost.** The grant lasts for its period.

**Test.** `test_interrupted_acquisition_is_not_renewed`.

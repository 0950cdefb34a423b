# Forked Python workers read each other's responses

**Found** by a model tester of the HTTP API and its clients. A module-level client made one call, and then a
`multiprocessing.Pool` used it. A get returned another key's value, an acknowledged put was not stored, and `acquire_lock`
returned a sibling's grant for a lock that another client held.

**Cause.** Every child inherited the idle socket. The server answers one request at a time, and whichever child read first took
that response. Children also inherited mutexes, the release secret, open streams, and locks without their threads.

**Fix.** `ProcessLocal` holds one value per process id. The connections with their mutex and the release secret, the client's set
of locks, and each lock's state are such values. In a child a lock is lost, its `on_lost` does not run, and its release does
nothing, so the child can neither rely on nor end the parent's hold. A stream compares the process id after each event, and a
child resumes from the cursor on its own connection.

**Rejected.** `os.register_at_fork`: a server that forks in C need not run Python's hooks.

**Cost.** A few `getpid` calls per request. A child can no longer fence a write with its parent's `Lock` object.

**Tests.** The three `test_forked_child_*` tests of `integrations/conformance/test_python_client.py`.

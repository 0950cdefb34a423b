# Admin commands gave up after 2 s

A node waits 2 s for the manager leader's answer to an admin request. The command then failed with an unknown outcome, whatever its `--timeout` was.

**The first attempt** sent the timeout with the request, and let the node wait that long while its connection to the leader lasted. It never took effect in the simulator: with syncs of 3 s on a single manager, or on both followers,
the node had lost that connection within the 2 s, and a reply arrives only on its request's connection. So it was dropped.

**The fix** is in the command. Every admin request is idempotent or a compare-and-set, so `AdminClient` repeats it through its endpoints in turn until the timeout, also after an unknown outcome. That needs no new field, and works with nodes of 0.2.0.
If a repetition is then refused, the first attempt may be the reason, so the outcome stays unknown. `tenure status` makes one attempt, because it must answer quickly without a leader.

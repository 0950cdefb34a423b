# A closed Python consumer kept its shards while a forked worker lived

**Found** by a model tester of the clients. A process opened a consumer, started a `multiprocessing.Pool`, and closed the stream. The instance still ran 30 s later.

**Cause.** Closing a descriptor does not end a connection of which a child has a copy. A call that the client abandons, such as a lock wait, had the same flaw.

**Fix.** The process that uses a connection shuts its socket down before it closes it.

**Conditions.** If that process is killed, its children still keep the connection open, and the processing timeout ends the instance.

**Cost.** None.

**Test.** `test_closed_stream_ends_its_connection_beside_forked_child`.

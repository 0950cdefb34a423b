# Python and Go feeds missed changes made after the call

**Found** by a model tester of the HTTP API and its clients. A program opened a feed from `latest`, wrote a key, and then
iterated. The write never arrived, and a new named consumer stored the later start for good.

**Cause.** The calls returned a generator or a lazy `iter.Seq2`, which sent its first request at the first iteration. A second
`range` over a Go sequence also started again from the original options.

**Fix.** The call connects, and blocks until the start is fixed: until the first batch of a feed or watch, which carries the
cursor, or the first heartbeat of a consumer or of a stream with a cursor. The connection stays open for the loop. A second Go
loop continues after the last batch that was yielded.

**Rejected.** Resolving `latest` to a cursor in the call, and connecting again in the loop. A consumer would not exist if the
program died before its loop, and a start from a cursor bypasses the guard against unknown consumers in a restored cluster.

**Cost.** The call takes a round trip, and in Python it raises the errors that the first iteration raised. A consumer's instance
owns shards from the call on, as in Java.

**Tests.** `test_stream_start_is_fixed_by_call` and `test_consumer_is_created_by_call` in Python, and their namesakes in
`integrations/go/client_test.go`.

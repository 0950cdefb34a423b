# An HTTP/1.0 caller got a chunked feed

**Found** by a model tester of the HTTP API. The response to `GET /v1/feed HTTP/1.0` had `Transfer-Encoding: chunked`, which that version lacks, so such a caller or proxy saw chunk sizes inside the events.

**Cause.** Every event stream had that header.

**Fix.** For HTTP/1.0 a stream has no coding, and ends with the connection.

**Cost.** None.

**Test.** `HttpServerTest.sendsAStreamWithoutChunksToAnHttp10Caller`.

# Short HTTP headers exhausted the heap

**Found** by a model tester of the input guards. About 250 TLS connections without a credential each sent 40,000 empty headers,
and a gateway or a node exited with `OutOfMemoryError`.

**Cause.** The decoder limited the headers' bytes but not their number. A header of 2 bytes takes over 100 bytes of heap, so one
request took about 5 MB before its authentication.

**Fix.** `LimitedHeadersFactory` refuses the 101st header or trailer with 431 while the request is decoded. A query had the same
ratio and is kept while the body arrives, so it may have 100 parameters. A JSON body was limited to 10,000 tokens already.

**Cost.** A request with over 100 headers is refused.

**Test.** `HttpServerTest.limitsTheNumberOfHeadersTrailersAndParameters`.

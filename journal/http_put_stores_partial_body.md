# A partial or encoded PUT replaced the value by a fragment

**Found** by a model tester who followed other testers' leads. `curl --continue-at 990 --upload-file` got 200, and a value of
1,000 bytes became its last 10. With `Transfer-Encoding: gzip, chunked` it became 39 bytes of gzip.

**Cause.** `HttpConnection.checkBodyHeaders` refused `Content-Encoding` and `If-Match`, but ignored the other headers that change
what a write means. Netty removes only the chunking.

**Fix.** `Content-Range` gets 400, and any transfer coding but `chunked` gets 415. `If-Unmodified-Since` was ignored in the same
way, which made a conditional write unconditional, and gets 400 too.

The status is 415 instead of the usual 501, because this API's table says that a 4xx status had no effect.

**Cost.** None for requests that follow the manual.

**Test.** `HttpServerTest.refusesAHeaderThatWouldChangeTheMeaningOfAWrite`.

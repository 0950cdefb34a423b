# Python and Go aborted transfers that were progressing

**Found** by a model tester who tried failures reported against other systems. At 1 Mbit/s, a put of 1 MiB, and in Go a get, was
cut after 5 s in every attempt.

**Cause.** The timeout for an unresponsive endpoint covered the whole upload, and in Go the download too.

**Fix.** Go restarts the timeout at each read of a response. An upload's progress is hidden by socket buffers, so a retry allows 1
s more for each 50 KB. The first attempt does not, which keeps the first failover at 5 s.

**Cost.** A slow upload wastes its first attempt. A server still refuses a keyed write that takes over 20 s to arrive.

**Tests.** Python's `test_retry_allows_for_slow_upload` and Go's `TestSlowTransferOutlastsAttemptTimeout`.

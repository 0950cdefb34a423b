# An error of `short_ids` ended an EventSource for good

A model tester found it by reading. A resumed stream with `short_ids` can store a base cursor before its first byte. If that write failed with `outcome_unknown` or `disk_full`, the response had status 504 or 507, after which an `EventSource` never reconnects.

**Cause.** Only `unavailable` and `overloaded` counted as temporary for a request with `Last-Event-ID`.

**Fix.** The other two now also get status 200 and a `failure` event.

**Test.** `HttpOutageTest.endsAResumedStreamWithoutAnErrorStatusOnAFullDisk`, in which a scripted node refuses the read of the base instead of its write. It was not shown on a real cluster.

# Inline callbacks

A result crosses from the event loop to a [callback thread](client-retries.md#callback-threads), which costs a wake-up. `inlineCallbacks` completes futures on the loop instead.

20,000 gets/s with TLS, on an 8-core AMD EPYC virtual machine (`bench/clients`). One run each, with the callback threads first, so the nodes were warmer for the second.

| | p50, µs | p99, µs | Client CPU per get, µs |
| --- | --- | --- | --- |
| Callback threads | 210 | 2,352 | 57.5 |
| Inline | 159 | 1,007 | 46.3 |

It is off by default, because a continuation that blocks would stop renewals. Such clients get loops of their own, so that they cannot delay the others.

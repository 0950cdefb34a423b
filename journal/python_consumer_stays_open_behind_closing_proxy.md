# A closed Python consumer stayed open behind a proxy

Found by a model tester of [the fix for forked workers](python_consumer_stays_open_in_forked_workers.md). Behind HAProxy with `option httpclose`, a closed consumer kept its shards while a forked pool lived.

**Cause.** With `Connection: close`, the response owns the descriptor. It was closed first, so the shutdown failed unnoticed.

**Fix.** The shutdown precedes the response's close.

**Test.** `test_closed_stream_ends_its_connection_beside_forked_child`, with that header.

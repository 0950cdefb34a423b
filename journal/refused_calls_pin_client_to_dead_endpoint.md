# Refused calls kept a Python or Go client on a dead endpoint

Found by a model tester of the clients. One of two gateways was paused, and the other answered five puts per second with 429. Within 40 s, Python lost 8 of 8 locks and Go 7, although the second gateway served every renewal.

**Cause.** All calls shared one endpoint index, which every retryable error advanced. It left the healthy endpoint at once and the silent one after a timeout, so each attempt of a renewal went to the silent one.

**Fix.** Each call goes through the endpoints by itself. The shared index only says where calls start. It leaves an endpoint that has not answered, and moves to one that has served a retry.
A stream's first reconnection goes to the start endpoint if calls have moved that. The example worker's HTTP client had the same mistake.

**Cost.** Calls start at an endpoint that refuses them all, until one has been served by another.

**Tests.** `test_refusal_moves_only_its_call_to_the_next_endpoint`, `test_calls_start_at_the_endpoint_that_served_a_retry` and `TestRefusalMovesOnlyItsCallToTheNextEndpoint`.

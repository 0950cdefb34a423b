# A Python or Go stream alternated between two cut-off gateways

Found by a model tester of [the fix for refused calls](refused_calls_pin_client_to_dead_endpoint.md), which caused it. Two of three gateways had lost their links to a primary. A stream went back and forth between them for 90 s, without a row or an error.

**Cause.** A heartbeat made each failure a first one, after which a stream returned to the endpoint at which calls start.

**Fix.** It goes there only if calls have moved that endpoint since its last failure.

**Tests.** `test_stream_that_fails_after_each_heartbeat_tries_every_endpoint` and `TestStreamThatFailsAfterEachHeartbeatTriesEveryEndpoint` fail without it.

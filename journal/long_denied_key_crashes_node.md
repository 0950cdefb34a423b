# A denied request with a long key made a node exit

`long_denied_key_crashes_node` was found by a model tester of the guards. Any credential could send a get with 5 MiB of control bytes as its key.

**Cause.** Only the primary validated an operation, after authorization. The denial quoted the key with four characters for each byte, and encoding a response above 16 MiB
throws on the event loop.

**Fix.** `ClientSession` validates every operation on arrival, before it authorizes, routes or relays it. `PrimaryState` still validates, for the parts of a scan and the
partition number, so a call is validated twice. `Keys.formatKey` quotes at most 1,024 bytes, which also covers names that are no part of an operation.

**Test.** `InvalidFrameTest.refusesLongKeyAtANodeThatIsNotThePrimary` and `KeysTest`.

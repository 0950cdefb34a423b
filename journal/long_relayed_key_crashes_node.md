# A relayed get with a long key made a node exit

`long_relayed_key_crashes_node` was found by a model tester of the guards. A `RelayedGet` of exactly 16 MiB ended the node that relayed it.

**Cause.** The relay encoded the unvalidated get again, with a longer deadline field, and so exceeded the frame limit.

**Fix.** The same as for [the denied key](long_denied_key_crashes_node.md): validation on arrival.

**Test.** `InvalidFrameTest.refusesRelayedGetThatFillsAFrame`, whose node ends without the fix.

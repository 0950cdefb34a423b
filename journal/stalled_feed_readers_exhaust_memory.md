# Stalled feed readers made a gateway or a primary exit

**Found** by a model tester of the input guards. 700 readers of one prefix stopped reading, and a transaction of 4 MB committed. A
gateway ran out of heap, and a primary out of direct memory.

**Cause.** A stream with an empty socket could always take one frame, whatever the budget said, and a frame holds a whole record.
With TLS each connection copies it. On a gateway, the incomplete frames of the streams' node connections had no limit at all.

**Fix.** That exemption covers a frame above 16 KiB only while the memory pool is below its capacity. On a node the other streams
wait for their next turn, and the stalled ones are closed after 2 s as before. A gateway refuses the reader with `OVERLOADED`. Its
node connections for feeds share the existing limit on incomplete frames, and a discarded frame refuses its reader in the same
way.

A node's frames from the backlog are exempt from the new rule: they are charged before they are sent, so holding them back could
keep the pool full for ever.

**Cost.** When many readers of a gateway get a large record at once, some healthy ones are disconnected, and resume from their
cursors.

**Tests.** `StalledFeedReaderTest`, for a primary and a gateway, and
`NettyNetworkTest.discardsIncompleteFrameOfLimitedOutboundConnectionBeyondTheBudget`. The simulator has no incomplete frames, so
only the tester's script shows that a gateway applies that limit.

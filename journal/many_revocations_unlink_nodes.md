# A long list of revocations overloaded each new manager leader

**Found** by a model tester of the operator's tools, on three busy cores.

**Symptom.** With 125,000 revoked tokens and four nodes, the death of the leader gave 11 to 16 elections in all instead of 2, and nodes kept losing their links.

**Cause.** Every session began with the node's whole list, and each made the leader rebuild the union of all lists on the loop that also runs Raft. Late replies made nodes reconnect.

**Fix.** [Storing the revocations](spread_revocation_ends_with_its_node.md) limited the union to one per tick, over distinct lists, and that case then had no extra election. But 40,000 tokens with 12 nodes still gave 11,
so both directions now send a hash. The leader asks one node for each list that it lacks, and keeps it once. That gave 3 elections, and 2 without any revocation, in one run each.

**Cost.** A new revocation spreads one heartbeat later.

**Test.** `ManagerServiceTest.sendsNoStoredRevocationsAgainToNodeThatAttachesToNewLeader`. It counts the lists that a node gets, but not those that the leader gets.

# A restarted manager accepts a revoked admin

Open. Found by a model tester of [the stored revocations](spread_revocation_ends_with_its_node.md). A manager with an outdated `access.yaml` that restarted without a leader accepted a revoked certificate for `manager declare-lost`.

**Cause, by reading.** It learns the stored revocations by applying its log, which it does only once a leader has committed an entry. It could enforce the additions in its log from the start.

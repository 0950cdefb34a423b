# A node with a stale access file served a revoked token

**Found** in the documentation, which admitted it, and reproduced by a model tester of the known bugs.

**Symptom.** One server missed the new `access.yaml`, or got an invalid one. A stale primary still served the revoked token. A stale gateway served only its metrics, but `security check` and status did not name it.

**Cause.** Each server enforced only its own file, and gateways did not report theirs.

**Fix.** `security revoke` lists a token's hash under `revoked_tokens`, as it already lists certificates. Nodes report both lists, and the manager leader sends their union to every node, which refuses those
credentials and closes their connections. Gateways report their file's hash and error, and are compared like the other servers.

The union was not in the managers' log [at first](spread_revocation_ends_with_its_node.md). It was derived from the files, so correcting a mistaken revocation in them withdrew it.

**What remains.** A stale server learns nothing without a manager leader. Refusing callers then would stop healthy partitions whenever the managers are down.
Other edits, such as a narrower role or a token deleted by hand, apply only where the file is.

**Cost.** A server of the previous commit rejects a file with `revoked_tokens`, so upgrade before revoking.

**Tests.** `ManagerServiceTest.passesRevocationsOfOneNodeToOthersUntilItWithdrawsThem`, `AccessFileStatusTest.refusesTokenThatOnlyAnotherNodesFileRevokes` and `SecurityWarningsTest.comparesGatewaysThatStillReport`.

# A revocation ended with the only node whose file had it

**Found** by a model tester of [the first fix](revoked_token_works_on_stale_server.md).

**Symptom.** A token was revoked in one node's file, and all nodes refused it. That node died, another node or the manager restarted, and the token worked again.

**Cause.** The leader derived the revocations from the linked nodes' files, and kept them only in memory. A restarted node also served for up to a heartbeat without them.

**Fix.** They are part of the managers' state. A node gets them with its attach reply, before it serves. Each manager enforces what it has applied, and a gateway gets them in the reply to its report, within a second of its start.

A file without a revocation cannot withdraw it, because that is also what a replaced machine's stale file looks like. Final revocations were rejected too: an authority that reuses serial numbers would be locked out.
So one ends only if a running node has seen it leave its file, and every node that may return has reported a file without it. The leader keeps that intent in memory; if it is lost, the credential stays revoked.

**Cost.** A revocation needs one commit to spread, and up to 60,000 are stored. A server certificate that was revoked by mistake must be replaced, because its nodes can no longer report the correction.

**Tests.** `ManagerServiceTest.keepsRevocationWhoseOnlyFileIsGone` and `withdrawsNoRevocationThatTheFileOfAnAbsentNodeLists`, and `GatewayAccessTest.gatewayWithStaleFileRefusesRevokedCertificateItself`.

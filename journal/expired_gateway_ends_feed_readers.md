# One gateway's expired certificate ended its feed readers

Found by a model tester of a factory's deployment. A reader had two gateways, and the first one's certificate expired. It failed for good with `node 1: the peer's certificate has expired`, while the client's calls went on.

**Cause.** The handshake of a spliced stream is with the gateway, but its failure was recorded as the node's refusal. All replicas were tried through that gateway at once, so all had "refused".
The client had no reason to move, because its established connection still worked.

**Fix.** Such a failure makes the client move to another gateway. It ends the reader only if there is no other, or no handshake has succeeded for 5 s. The error names the gateway.

**Cost.** A credential that every gateway's TLS refuses is reported 5 s later.

**Test.** `GatewayCertificateTest`.

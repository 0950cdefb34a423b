# Replacing the authority cost a gateway's clients their locks

**Found** by a model tester of a factory's deployment. The old authority left the nodes 20 s before the gateway. A worker had its new certificate, but lost 8 of 8 locks.

**Cause.** The gateway kept presenting the delegation of the certificate with which the worker had connected, and passed the nodes' refusal on. Nothing made the worker connect again.
Revoking a replaced certificate had the same effect, and a node that forwards made the same mistake.

**Fix.** When a node refuses a delegation, the gateway closes all connections with that certificate without a refusal, as a node does with a direct client. It does so at most once in 10 s for
each certificate. Otherwise a client that is really revoked would never get its error. A failed renewal of a delegation also closes without a refusal, because the client signs with its newest certificate.

**Rejected.** Closing only connections above some age. Thousands of workers that share a certificate which one node refuses would have reconnected without end.

**Cost.** While one node keeps refusing a certificate that the gateway accepts, its holders reconnect every 10 s.

**Tests.** `GatewayAccessTest.reconnectsAClientWhoseEarlierCertificateOnlyTheNodesRefuse` and `CredentialTableTest.limitsTheReconnectsOfACertificateThatIsRefusedAgain`.

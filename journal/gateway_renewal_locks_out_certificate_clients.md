# A gateway's renewed certificate locked out its clients with certificates

**Found** by a model tester of a factory's deployment. A gateway got a certificate with a new label, and a node restarted. Calls to that node got `NOT_AUTHORIZED`, and 2 to 4 of 8 locks were lost.

**Cause.** A delegation names the subject that the client saw in its handshake. A node compares it with the subject of its own handshake. After a renewal, connections of both ages coexist.
So old delegations failed on new node connections, and a new client's delegation failed on the old ones, which needs no restart.

**Fix.** The check that closes outdated connections also closes a gateway's connections without a token once its subject has changed. Their delegations end with them.

**Cost.** At such a renewal, every client with a certificate repeats its handshake, and the channels of all clients are opened again. A renewal under the same label closes nothing.

**Test.** `GatewayAccessTest.servesCertificatesAfterItsOwnGetsANewSubject`.

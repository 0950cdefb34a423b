# The watch of a revoked credential stayed silent behind a gateway

Found by a model tester of the guards. 45 s after its principal was revoked, a watch through a gateway was still open, with no change and no error.

**Cause.** A watch learned of a refused connection only if it was using that link. The gateway refused the connection that carries all links, so the watch never got one, and searched for ever.

**Fix.** If a link cannot open, its refusal counts as that node's. As for calls, it must have failed three times, which leaves time to move to another gateway.

**Cost.** None.

**Test.** `GatewayAccessTest.disconnectsAClientWhoseTokenIsRevoked`.

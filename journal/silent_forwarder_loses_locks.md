# A client stayed with a silent forwarder

Found by a model tester of a factory's deployment. Workers that could not reach their primary renewed through other nodes. When one of those was paused, 9 of 24 locks were lost, although a third node could forward.

**Cause.** A direct client's forwarder has one address. It was replaced only for a call on the direct link, and only once the idle link to that node had failed too.
A first fix that replaced it at once still took 7 s. That showed a second cause: a forwarded link that remembered a closed forwarder counted as "gateway down", and never opened again.

**Fix.** A forwarder that falls silent is replaced by another healthy node at once, and a forwarded link opens whenever its forwarder is new.
Replacing every suspected forwarder exceeded the limit on connection attempts, because nodes that refuse to forward were tried in turn.

**Cost.** One retry token for each change.

**Test.** `UnreachablePrimaryTest.keepsItsLockWhenASecondaryFallsSilent`.

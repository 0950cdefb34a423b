# Readers were not forwarded

Found by a model tester of a factory's deployment. With the path to one healthy node cut, calls went through another node, but no watch, observer, feed, consumer or backup could start.

**Cause.** Only the primary confirms a start, and that request used only the direct stream. A watch also needs the primary afterwards.

**Fix.** After 2 s a watch uses the forwarded link that calls use. A feed reader asks for an empty scan page instead, which is an ordinary call, and whose read index covers every acknowledged write. It then reads from a secondary.
A listing of locks would be cheaper, but its index covers only the changes of leases. Splicing feed streams through nodes would have needed a new service on every node.

**Cost.** Such a start has no primary epoch until its first record, like one from `earliest`.

**Tests.** `UnreachablePrimaryTest.opensAFeedFromTheLatestChange` and `watchesAKey`, directly and through gateways. The fake node of `FeedDeliveryTest` now refuses scans while it is not current, as a real one does.

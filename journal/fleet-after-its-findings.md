# The fleet after the fixes for its four misses

[The last run at full size](fleet-after-batching.md#what-failed) missed in a zone cut, at the manager leader's death, after a power loss and at 1,000,000 operations/s.
Each now has a fix that was measured with stubs or in the simulator.

## Questions

The same faults had passed on 10 and 24 machines, so only the full size shows them: it has 150 nodes for each gateway and manager, and 12,000 clients that reconnect at once.

1. Does the first zone cut, on gateways that have met none, lose a lease?
2. Does the manager leader's death take one election?
3. After every server is killed, when do calls stop failing?
4. Does 1,000,000 operations/s fail a call?

None depends on the size of the data, apart from the stores' opening. So the first cluster has 129 machines and a tenth of the data, which saves most of the preload.

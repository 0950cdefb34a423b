# A consumer of 0.1.0 was unknown to the managers

Stated in [the journal of consumers](consumer-steps.md#a-lost-definition), and not reproduced on real processes. A forced recovery that loses a consumer's definition is noticed only if the managers know its name.
They learned of a consumer of release 0.1.0 only when an instance opened after the upgrade. Until then, a recovery from a replica older than the consumer let it start anew.

**First fix.** Every listing registers such a consumer: `tenure status`, which the upgrade steps call for, `consumer list`, and each scrape of the consumers' metrics. A key then records the registration, because
each one is an entry in the managers' log. Rewriting the definition in the new format would change its version, which ends the running instances.
A listing waits for the managers for at most 2 s per batch, and the next one tries again.

**Second fix.** A recovery before the first listing was still unnoticed. The managers' state does tell that release 0.1.0 created the cluster: its leaders had no id. In a recovered partition of such a cluster, an unknown name is treated as after a restore,
until one `tenure consumer allow-new`. The state keeps 10,000 leaders, after which the cluster counts as a later one.

**Cost.** One get per listing for each such consumer. One command after a forced recovery of an upgraded cluster.

**Test.** `EarlierConsumerTest` shows the registration, and `ConsumerRulesTest.refusesConsumerThatForcedRecoveryHasLost` its effect. `ConsumerRegistryTest.distrustsUnregisteredNamesOnlyIfTheFirstLeaderHadNoId` shows the second fix.

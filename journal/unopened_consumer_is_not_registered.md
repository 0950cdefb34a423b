# A consumer of 0.1.0 was unknown to the managers

Stated in [the journal of consumers](consumer-steps.md#a-lost-definition) (KB9), and not reproduced on real processes. A forced recovery that loses a consumer's definition is noticed only if the managers know its name.
They learned of a consumer of release 0.1.0 only when an instance opened after the upgrade. Until then, a recovery from a replica older than the consumer let it start anew.

**Fix, partial.** Every listing registers such a consumer: `tenure status`, which the upgrade steps call for, `consumer list`, and each scrape of the consumers' metrics. A key then records the registration, because
each one is an entry in the managers' log. Rewriting the definition in the new format would change its version, which ends the running instances.
A listing waits for the managers for at most 2 s per batch, and the next one tries again.

**What remains.** A recovery before the first listing or instance after the upgrade is still unnoticed. Closing that needs the managers to know that release 0.1.0 created the cluster, which their log does not say. Treating
every earlier cluster so would refuse each new name after a recovery.

**Cost.** One get per listing for each such consumer.

**Test.** `EarlierConsumerTest` shows the registration, and `ConsumerRulesTest.refusesConsumerThatForcedRecoveryHasLost` its effect.

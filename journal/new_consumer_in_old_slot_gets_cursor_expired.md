# A new consumer was reported as lost

**Found** in the documentation, which admitted it, and reproduced by a model tester of the known bugs.

**Symptom.** After a forced recovery, a consumer that had never run was refused as lost, because its name hashed to the slot of an earlier one.

**Cause.** The managers recorded only slots, of which there are 16,384, to bound their state.

**Fix.** They record 64 bits of the name's SHA-256 beside the slot. An entry without a hash still stands for every name of its slot, so stored entries replay unchanged and no earlier consumer is forgotten.

**What remains.** Slots that were registered before this change keep the earlier rule, because their names are unknown. So do names beyond the first 100,000, which bounds the state. Both err towards a refusal that names its remedy.

**Cost.** About 20 bytes of the managers' snapshot per consumer name.

**Test.** `ConsumerRegistryTest.reportsOnlyNamesThatMayPrecedeForcedRecovery`.

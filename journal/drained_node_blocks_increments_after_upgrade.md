# A drained node kept the feature level down

**Found** by a model tester of the operator's tools.

**Symptom.** Under 0.1.0 a node was drained and stopped, but not removed. After the upgrade every increment was unavailable, while `status` said healthy. `node declare-lost` did not help.

**Cause.** The feature level waited for every node that was not removed, and `status` rightly ignores a drained one.

**Fix.** A node that is down, and is drained or declared lost, does not count. If it returns on its earlier release, its registration is refused with the advice to upgrade it. Any other node that is down is a problem in `status`.
A field of the entry selects the rule, so stored entries replay unchanged.

**Cost.** A manager of an earlier commit would ignore such an entry, so all managers must stop before any is upgraded, as for the rule on evictions.

**Test.** `FeatureLevelTest.risesWithoutNodeThatIsDownAndDrainedOrDeclaredLost`.

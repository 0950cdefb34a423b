package io.tenure.verification.simulator.variant;

import java.util.List;

/** The defects that random seeds must catch without a scenario. */
final class RandomSeedVariants {
  static final String SCENARIO = "RandomSeedVariantsTest.catchesVariant";

  record Case(BrokenVariant variant, String invariant) {}

  private RandomSeedVariants() {}

  static List<Case> listCases() {
    return List.of(
        new Case(findVariant("Writes have no order"), "WritesCommitInOrder"),
        new Case(
            findVariant("A grant counts as one permit, whatever its weight"), "SharesFitCapacity"),
        new Case(findVariant("A failed set keeps its earlier locks"), "LockSetsAreWhole"),
        new Case(
            createVariant("A group survives the loss of a member")
                .replaceSource(
                    "client.internal.hold.LocalHold", "group.reportLoss(deadlineNanos());", ""),
            "LockGroupsEndTogether"),
        new Case(
            createVariant("A delete misses an uncommitted put")
                .replaceSource(
                    "core.state.serving.WriteEvaluator",
                    "boolean present =",
                    "boolean present = state.committed.rows.getCommittedRow(new"
                        + " Key(key)).isPresent() &&"),
            "PipelinesMatchModel"),
        new Case(findVariant("A get misses an uncommitted fenced write"), "UpdatesAreNotLost"),
        new Case(
            createVariant("A retried claim takes another key")
                .replaceSource(
                    "core.state.serving.ClaimEvaluator",
                    "repeatClaim(call, grant);",
                    "return true;"),
            "RequestsTakeEffectOnce"),
        new Case(
            createVariant("A released key is not claimed again")
                .replaceSource("core.state.serving.ClaimQueues", "PUT, LOCK_RELEASE,", "PUT,"),
            "ClaimsMatchLog"),
        new Case(
            createVariant("An increment misses an uncommitted one")
                .replaceSource(
                    "core.state.serving.WriteEvaluator",
                    "Row row = state.getLatestRow(",
                    "Row row = state.committed.rows.getCommittedRow("),
            "CountersAreExact"),
        new Case(
            createVariant("A transaction's get misses an uncommitted write")
                .replaceSource(
                    "core.state.serving.TransactionReader",
                    "Row row = state.getLatestRow(key);",
                    "Row row = state.committed.rows.getCommittedRow(key); if (!row.isPresent()) row"
                        + " = state.getLatestRow(key);"),
            "TransactionsReadOneState"),
        new Case(
            createVariant("A retried transaction loses its values")
                .replaceSource(
                    "core.state.serving.SpeculativeState", "&& written.readRows().isEmpty()", ""),
            "TransactionsReadOneState"),
        new Case(
            createVariant("A value condition holds for any value")
                .replaceSource(
                    "core.state.serving.TransactionChecker",
                    "!row.hasValueEqualTo(equals.value())",
                    "!row.isPresent()"),
            "TransactionsReadOneState"),
        new Case(
            createVariant("An increment exceeds its bound by one")
                .replaceSource(
                    "core.state.serving.TransactionChecker",
                    "sum.getAsLong() > increment.maximum()",
                    "sum.getAsLong() - 1 > increment.maximum()"),
            "CountersAreExact"),
        new Case(
            createVariant("A job keeps its attempts when it is written again")
                .replaceSource(
                    "core.state.serving.JobStates",
                    "return value.getLong() == writeId ? value.getLong() : 0;",
                    "return value.getLong() == writeId || jobRow.deadlineMicros() == 0 ?"
                        + " value.getLong() : 0;"),
            "JobAttemptsAreCounted"),
        new Case(
            createVariant("A job gets one attempt beyond its limit")
                .replaceSource(
                    "core.state.serving.ClaimEvaluator",
                    "< deadLetter.maxAttempts()",
                    "<= deadLetter.maxAttempts()"),
            "JobAttemptsAreCounted"),
        new Case(
            createVariant("A dead letter is written before its job is deleted")
                .replaceSource(
                    "core.state.serving.JobStates",
                    "deleteKey(job);",
                    "state.appendPrimaryRecord(principal); deleteKey(job);"),
            "JobAttemptsAreCounted"),
        new Case(
            createVariant("A delayed job is claimed")
                .replaceSource("core.state.serving.ClaimEvaluator", "&& !jobs.isDelayed(key)", ""),
            "ClaimsMatchLog"),
        new Case(
            createVariant("A job is not claimed after its delay")
                .replaceSource(
                    "core.state.serving.ClaimQueue",
                    "delayEnds.removeJob(key); offerKey(key);",
                    "delayEnds.removeJob(key);"),
            "ClaimsMatchLog"),
        new Case(findVariant("A token releases any hold"), "HoldsAreExclusive"),
        new Case(findVariant("Client deadline ignores clock slew"), "HoldsAreExclusive"),
        new Case(
            createVariant("A wait gets any grant of its lease")
                .replaceSource(
                    "core.state.leases.LeaseIndex", "claimId == 0 || claim.id == claimId", "true"),
            "HoldsAreExclusive"),
        new Case(findVariant("Snapshot hides removals beyond its last page"), "MirrorEqualsScan"),
        new Case(findVariant("Closing reports no loss"), "HoldersAreToldFirst"),
        new Case(findVariant("Failover restarts lease periods"), "LeasesExpireOnTime"));
  }

  private static BrokenVariant createVariant(String name) {
    return new BrokenVariant(name, SCENARIO);
  }

  private static BrokenVariant findVariant(String name) {
    return VariantCatalog.listVariants().stream()
        .filter(variant -> variant.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}

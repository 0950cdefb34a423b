package io.tenure.verification.simulator.variant;

import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that the random campaign, without any scenario, finds a violation of each property. */
@Execution(ExecutionMode.CONCURRENT)
class RandomSeedVariantsTest {
  /**
   * Far above the few seeds that a variant needs, so that any change of the product may shift them.
   */
  private static final int MAX_SEED_COUNT = 400;

  @TempDir Path outputDirectory;

  static Stream<Arguments> listCases() {
    return Stream.of(
        arguments(findVariant("Writes have no order"), "WritesCommitInOrder"),
        arguments(
            createVariant("A delete misses an uncommitted put")
                .replaceSource(
                    "core.state.serving.WriteEvaluator",
                    "boolean present =",
                    "boolean present = state.committed.rows.getCommittedRow(new"
                        + " Key(key)).isPresent() &&"),
            "PipelinesMatchModel"),
        arguments(findVariant("A get misses an uncommitted fenced write"), "UpdatesAreNotLost"),
        arguments(
            createVariant("A retried claim takes another key")
                .replaceSource(
                    "core.state.serving.ClaimEvaluator",
                    "repeatClaim(call, grant);",
                    "return true;"),
            "RequestsTakeEffectOnce"),
        arguments(
            createVariant("A released key is not claimed again")
                .replaceSource("core.state.serving.ClaimQueues", "PUT, LOCK_RELEASE,", "PUT,"),
            "ClaimsMatchLog"),
        arguments(
            createVariant("An increment misses an uncommitted one")
                .replaceSource(
                    "core.state.serving.WriteEvaluator",
                    "Row row = state.getLatestRow(",
                    "Row row = state.committed.rows.getCommittedRow("),
            "CountersAreExact"),
        arguments(findVariant("A token releases any hold"), "HoldsAreExclusive"),
        arguments(findVariant("Client deadline ignores clock slew"), "HoldsAreExclusive"),
        arguments(
            createVariant("A wait gets any grant of its lease")
                .replaceSource(
                    "core.state.leases.LeaseIndex", "claimId == 0 || claim.id == claimId", "true"),
            "HoldsAreExclusive"),
        arguments(findVariant("Snapshot hides removals beyond its last page"), "MirrorEqualsScan"),
        arguments(findVariant("Closing reports no loss"), "HoldersAreToldFirst"),
        arguments(findVariant("Failover restarts lease periods"), "LeasesExpireOnTime"));
  }

  private static BrokenVariant createVariant(String name) {
    return new BrokenVariant(name, "RandomSeedVariantsTest.catchesVariant");
  }

  private static BrokenVariant findVariant(String name) {
    return VariantCatalog.listVariants().stream()
        .filter(variant -> variant.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void catchesVariant(BrokenVariant variant, String invariant) throws Exception {
    variant.compileClasses(outputDirectory);
    try (VariantClassLoader loader = new VariantClassLoader(outputDirectory)) {
      for (int seed = 0; seed < MAX_SEED_COUNT; seed++) {
        String message = loader.runSeed(seed).map(Throwable::getMessage).orElse("");
        if (message.startsWith(invariant + ":")) {
          System.out.printf("%s%n  %s%n", variant, message);
          return;
        }
      }
    }
    fail("%s did not catch '%s' in %d seeds", invariant, variant, MAX_SEED_COUNT);
  }
}

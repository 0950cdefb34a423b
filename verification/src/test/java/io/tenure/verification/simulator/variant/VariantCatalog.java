package io.tenure.verification.simulator.variant;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The deliberate defects, each with the scenario that must catch it. */
final class VariantCatalog {
  private static final Pattern SCENARIO_PATTERN =
      Pattern.compile(System.getProperty("tenure.variant.scenarios", ""));

  private VariantCatalog() {}

  static List<BrokenVariant> listVariants() {
    return Stream.of(
            PromiseVariants.listVariants(),
            CommitVariants.listVariants(),
            ConfirmationVariants.listVariants(),
            FeedVariants.listVariants(),
            HistoryVariants.listVariants(),
            HoldVariants.listVariants(),
            SharedLockVariants.listVariants(),
            TransactionVariants.listVariants(),
            GatewayVariants.listVariants(),
            SingleCallVariants.listVariants(),
            JoinVariants.listVariants(),
            ServerClockVariants.listVariants(),
            RecordAgesVariants.listVariants(),
            BaseIndexVariants.listVariants(),
            HealthVariants.listVariants(),
            LivenessVariants.listVariants(),
            ManagerVariants.listVariants(),
            OrderVariants.listVariants(),
            PlacementVariants.listVariants(),
            FencingVariants.listVariants(),
            FencedWriteVariants.listVariants(),
            RestartVariants.listVariants(),
            SiteVariants.listVariants(),
            SiteManagerVariants.listVariants())
        .flatMap(List::stream)
        .filter(variant -> SCENARIO_PATTERN.matcher(variant.scenario()).find())
        .toList();
  }
}

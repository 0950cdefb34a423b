package io.tenure.core.node;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.SiteState;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the operations that need a higher feature level or a longer lease than the cluster
 * allows.
 */
final class FeatureGate {
  private FeatureGate() {}

  static @Nullable Result findRefusal(ClusterMode mode, Operation operation) {
    if (mode.hasLevel3()) {
      return findLeaseRefusal(mode.site(), operation);
    }
    if (mode.featureLevel() < ClusterMode.INCREMENT_LEVEL
        && operation.hasPart(Mutation.Increment.class::isInstance)) {
      return new Result.Failure(
          ErrorCode.UNAVAILABLE,
          "increment needs feature level %d, which the cluster reaches once every server is upgraded"
              .formatted(ClusterMode.INCREMENT_LEVEL));
    }
    String feature = findLevel3Feature(operation);
    return feature == null
        ? null
        : new Result.Failure(
            ErrorCode.UNSUPPORTED_VERSION,
            ("%s needs feature level 3, and the cluster has level %d; upgrade every server, then"
                    + " run `tenure upgrade finalize`")
                .formatted(feature, mode.featureLevel()));
  }

  private static @Nullable Result findLeaseRefusal(SiteState site, Operation operation) {
    long maxPeriodMillis = site.maxLeasePeriodMillis();
    if (maxPeriodMillis == Limits.MAX_LEASE_MILLIS
        || site.isPassive()
        || !operation.hasPart(part -> getLeasePeriodMillis(part) > maxPeriodMillis)) {
      return null;
    }
    return new Result.Failure(
        ErrorCode.INVALID_ARGUMENT,
        "the lease period exceeds the cluster's max_lease_period of %d ms"
            .formatted(maxPeriodMillis));
  }

  /** Returns the period of the lease that {@code operation} creates, or 0. */
  private static long getLeasePeriodMillis(Operation operation) {
    return switch (operation) {
      case Operation.GrantLease grant -> grant.periodMillis();
      case Operation.ClaimNext claim -> claim.periodMillis();
      case Mutation.Acquire acquire when acquire.leaseId() == LeaseIds.NONE ->
          acquire.periodMillis();
      default -> 0;
    };
  }

  private static @Nullable String findLevel3Feature(Operation operation) {
    String feature = operation.findLevel3Feature();
    if (operation instanceof Operation.Transaction transaction) {
      for (int i = 0; feature == null && i < transaction.mutations().size(); i++) {
        feature = transaction.mutations().get(i).findLevel3Feature();
      }
    }
    return feature;
  }
}

package io.tenure.core.manager.cluster;

import io.tenure.core.manager.proto.RevocationChange;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.runtime.Checksums;
import java.util.HashSet;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Set operations on {@link Revocations}. */
public final class RevocationSets {
  /** The limit of each stored list, with which both fit in one log entry and in one frame. */
  public static final int MAX_STORED_COUNT = 30_000;

  private RevocationSets() {}

  public static Revocations computeUnion(Revocations first, Revocations second) {
    return combineLists(
        first,
        second,
        (left, right) -> Stream.concat(left.stream(), right.stream()).distinct().toList());
  }

  public static Revocations computeDifference(Revocations first, Revocations second) {
    return combineLists(
        first,
        second,
        (left, right) -> {
          var excluded = new HashSet<>(right);
          return left.stream().filter(entry -> !excluded.contains(entry)).toList();
        });
  }

  /** Keeps the order of {@code first}. */
  public static Revocations computeIntersection(Revocations first, Revocations second) {
    return computeDifference(first, computeDifference(first, second));
  }

  /**
   * Returns the first of {@code candidates}, as many as each list of {@code excess} has entries.
   */
  public static Revocations selectReplaced(Revocations candidates, Revocations excess) {
    return combineLists(
        candidates, excess, (left, right) -> left.stream().limit(right.size()).toList());
  }

  public static Revocations applyChange(Revocations revocations, RevocationChange change) {
    return computeDifference(computeUnion(revocations, change.getAdded()), change.getWithdrawn());
  }

  /** Returns as many of {@code added} as keep each list of {@code stored} within {@code limit}. */
  public static Revocations limitAdditions(Revocations added, Revocations stored, int limit) {
    return combineLists(
        added,
        stored,
        (left, right) -> left.stream().limit(Math.max(0, limit - right.size())).toList());
  }

  /** Returns a hash that is the same in every process, and 0 for the empty set. */
  public static int computeHash(Revocations revocations) {
    byte[] bytes = revocations.toByteArray();
    return Checksums.computeChecksum(bytes, 0, bytes.length);
  }

  private static Revocations combineLists(
      Revocations first, Revocations second, BinaryOperator<List<String>> operator) {
    return Revocations.newBuilder()
        .addAllTokenHashes(operator.apply(first.getTokenHashesList(), second.getTokenHashesList()))
        .addAllCertificateSerialNumbers(
            operator.apply(
                first.getCertificateSerialNumbersList(), second.getCertificateSerialNumbersList()))
        .build();
  }
}

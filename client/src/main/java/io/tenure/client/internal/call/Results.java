package io.tenure.client.internal.call;

import io.tenure.client.DeleteResult;
import io.tenure.client.IncrementResult;
import io.tenure.client.KeyValue;
import io.tenure.client.LeaseInfo;
import io.tenure.client.Lock;
import io.tenure.client.LockInfo;
import io.tenure.client.LockMode;
import io.tenure.client.TransactionResult;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LockShare;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts results to the values of the public API. Each method throws the exception of a refusal.
 */
public final class Results {
  /** About the memory of one decoded grant with its text. */
  private static final int SHARED_GRANT_BYTES = 256;

  private Results() {}

  public static Optional<KeyValue> toKeyValue(String key, Result result) {
    if (result instanceof Result.NotFound) {
      return Optional.empty();
    }
    Result.Found found = Errors.requireResult(result, Result.Found.class);
    return Optional.of(
        new KeyValue(key, found.value(), found.version(), toTtl(found.remainingTtlMillis())));
  }

  public static long toVersion(Result result) {
    return Errors.requireResult(result, Result.Written.class).index();
  }

  public static IncrementResult toIncrementResult(Result result) {
    Result.Written written = Errors.requireResult(result, Result.Written.class);
    return new IncrementResult(written.counters().get(0), written.index());
  }

  public static TransactionResult toTransactionResult(
      Operation.Transaction transaction, Result result, int partitionCount, @Nullable Lock lock) {
    Result.Written written = Errors.requireResult(result, Result.Written.class);
    Map<String, Long> counters = new LinkedHashMap<>();
    for (Mutation mutation : transaction.mutations()) {
      if (mutation instanceof Mutation.Increment increment) {
        counters.put(decodeText(increment.key()), written.counters().get(counters.size()));
      }
    }
    Map<String, KeyValue> values = new LinkedHashMap<>();
    written.readRows().stream()
        .map(Results::toEntry)
        .forEach(entry -> values.put(entry.key(), entry));
    Optional<String> id =
        transaction.crossPartition() && transaction.isWrite()
            ? Optional.of(
                new RecordId(
                        OperationValidator.validateOperation(transaction, partitionCount),
                        written.index())
                    .toString())
            : Optional.empty();
    return new TransactionResult(
        transaction.crossPartition() ? 0 : written.index(),
        Collections.unmodifiableMap(counters),
        Collections.unmodifiableMap(values),
        Optional.ofNullable(lock),
        id);
  }

  public static KeyValue toEntry(ScanRow row) {
    return new KeyValue(
        decodeText(row.key()), row.value(), row.version(), toTtl(row.remainingTtlMillis()));
  }

  private static Optional<Duration> toTtl(long remainingMillis) {
    return remainingMillis == 0
        ? Optional.empty()
        : Optional.of(Duration.ofMillis(remainingMillis));
  }

  public static DeleteResult toDeleteResult(Result result) {
    Result.Written written = Errors.requireResult(result, Result.Written.class);
    return written.deletedCount() > 0
        ? new DeleteResult(true, written.index())
        : new DeleteResult(false, 0);
  }

  @SuppressWarnings("NullAway") // Null is the only value of Void.
  public static Void toVoid(Result result) {
    if (result instanceof Result.Written || result instanceof Result.LeaseGranted) {
      return null;
    }
    throw Errors.toException(result);
  }

  public static boolean isTokenCurrent(Result result) {
    if (result instanceof Result.LockGranted || result.hasCode(ErrorCode.STALE_TOKEN)) {
      return result instanceof Result.LockGranted;
    }
    throw Errors.toException(result);
  }

  public static Optional<LockInfo> toOptionalLockInfo(Result result) {
    return Errors.requireResult(result, Result.LockPage.class).locks().stream()
        .findFirst()
        .map(Results::toLockInfo);
  }

  public static LockInfo toLockInfo(LockStatus status) {
    return new LockInfo(
        decodeText(status.name()),
        status.holder(),
        status.token(),
        status.leaseId(),
        Duration.ofMillis(status.remainingMillis()),
        status.waiterCount(),
        status.principal(),
        status.address(),
        status.waiters().stream()
            .map(
                waiter ->
                    new LockInfo.Waiter(
                        waiter.holder(),
                        waiter.leaseId(),
                        waiter.principal(),
                        waiter.address(),
                        toLockMode(waiter.share())))
            .toList(),
        status.listGrants().stream()
            .map(
                grant ->
                    new LockInfo.Grant(
                        grant.holder(),
                        grant.token(),
                        grant.leaseId(),
                        Duration.ofMillis(grant.remainingMillis()),
                        grant.principal(),
                        grant.address(),
                        toLockMode(grant.share())))
            .toList());
  }

  public static LockMode toLockMode(LockShare share) {
    return share.isExclusive()
        ? LockMode.EXCLUSIVE
        : new LockMode(share.capacity(), share.weight());
  }

  public static Optional<LeaseInfo> toLeaseInfo(Result result) {
    if (result.hasCode(ErrorCode.LEASE_NOT_FOUND)) {
      return Optional.empty();
    }
    Result.LeaseStatus status = Errors.requireResult(result, Result.LeaseStatus.class);
    return Optional.of(
        new LeaseInfo(
            status.leaseId(),
            Duration.ofMillis(status.periodMillis()),
            Duration.ofMillis(status.remainingMillis()),
            status.revoked(),
            status.keys().stream().map(Results::decodeText).toList(),
            status.lockNames().stream().map(Results::decodeText).toList()));
  }

  public static MergedScan.Page<KeyValue> toKeyPage(Result result) {
    return toPage(result, Results::toEntry);
  }

  public static MergedScan.Page<ScanRow> toRowPage(Result result) {
    return toPage(result, row -> row);
  }

  private static <T> MergedScan.Page<T> toPage(Result result, Function<ScanRow, T> decoder) {
    Result.KeyPage page = Errors.requireResult(result, Result.KeyPage.class);
    return new MergedScan.Page<>(
        page.rows().stream()
            .map(row -> new MergedScan.Row<>(row.key(), row.value().length, decoder.apply(row)))
            .toList(),
        page.hasMore(),
        page.largeRowKey(),
        page.resumeKey());
  }

  public static MergedScan.Page<LockInfo> toLockPage(Result result) {
    Result.LockPage page = Errors.requireResult(result, Result.LockPage.class);
    return new MergedScan.Page<>(
        page.locks().stream()
            .map(
                lock ->
                    new MergedScan.Row<>(
                        lock.name(),
                        lock.holder().length() + SHARED_GRANT_BYTES * lock.sharedGrants().size(),
                        toLockInfo(lock)))
            .toList(),
        page.hasMore(),
        new byte[0],
        new byte[0]);
  }

  private static String decodeText(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }
}

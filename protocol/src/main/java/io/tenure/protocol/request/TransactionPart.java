package io.tenure.protocol.request;

import io.tenure.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What a transaction across partitions does in one of them.
 *
 * @param operationIndexes for each condition and then each mutation of {@code operation}, its
 *     {@link Result.Conflict#conditionIndex} in the whole transaction
 */
public record TransactionPart(
    int partition, Operation.Transaction operation, List<Integer> operationIndexes) {
  /**
   * Returns the parts of a valid {@code transaction} in ascending order, so that the home is last
   * (T1). The home's part has the fences of that partition, and no part has the others (T8).
   */
  public static List<TransactionPart> splitTransaction(
      Operation.Transaction transaction, int partitionCount) {
    TreeMap<Integer, Builder> builders = new TreeMap<>();
    transaction
        .listKeys()
        .forEach(
            key ->
                builders.computeIfAbsent(
                    Slots.getPartition(key, partitionCount), partition -> new Builder()));
    Function<byte[], Builder> getBuilder =
        key -> Objects.requireNonNull(builders.get(Slots.getPartition(key, partitionCount)));
    int operationIndex = 0;
    for (Condition condition : transaction.conditions()) {
      if (!(condition instanceof Condition.LockHeld)
          || Slots.getPartition(condition.key(), partitionCount) == builders.lastKey()) {
        Builder builder = getBuilder.apply(condition.key());
        builder.conditions.add(condition);
        builder.operationIndexes.add(operationIndex);
      }
      operationIndex++;
    }
    for (Mutation mutation : transaction.mutations()) {
      Builder builder = getBuilder.apply(Objects.requireNonNull(mutation.findKey()));
      builder.mutations.add(mutation);
      builder.operationIndexes.add(operationIndex++);
    }
    transaction.readKeys().forEach(key -> getBuilder.apply(key).readKeys.add(key));
    return builders.entrySet().stream()
        .map(entry -> entry.getValue().build(entry.getKey()))
        .toList();
  }

  /** Returns a refusal of this part as that of the whole transaction. */
  public Result translateRefusal(Result refusal) {
    if (refusal instanceof Result.Conflict conflict && conflict.conditionIndex() >= 0) {
      return new Result.Conflict(
          conflict.code(),
          conflict.message(),
          operationIndexes.get(conflict.conditionIndex()),
          conflict.currentVersion(),
          conflict.lock());
    }
    return refusal;
  }

  /**
   * Returns the result of {@code transaction} with {@code index}, given the result of each of its
   * {@code parts}.
   */
  public static Result.Written mergeResults(
      Operation.Transaction transaction,
      List<TransactionPart> parts,
      List<Result.Written> results,
      long index) {
    Map<Integer, Long> countersByIndex = new TreeMap<>();
    Map<byte[], ScanRow> rowsByKey = new TreeMap<>(Arrays::compare);
    int deletedCount = 0;
    for (int i = 0; i < parts.size(); i++) {
      TransactionPart part = parts.get(i);
      Iterator<Long> counters = results.get(i).counters().iterator();
      int operationIndex = part.operation.conditions().size();
      for (Mutation mutation : part.operation.mutations()) {
        if (mutation instanceof Mutation.Increment) {
          countersByIndex.put(part.operationIndexes.get(operationIndex), counters.next());
        }
        operationIndex++;
      }
      results.get(i).readRows().forEach(row -> rowsByKey.put(row.key(), row));
      deletedCount += results.get(i).deletedCount();
    }
    return new Result.Written(
        index,
        deletedCount,
        /* revoked= */ false,
        List.copyOf(countersByIndex.values()),
        /* remainingMillis= */ 0,
        transaction.readKeys().stream().map(rowsByKey::remove).filter(Objects::nonNull).toList());
  }

  private static final class Builder {
    final List<Condition> conditions = new ArrayList<>();
    final List<Mutation> mutations = new ArrayList<>();
    final List<byte[]> readKeys = new ArrayList<>();
    final List<Integer> operationIndexes = new ArrayList<>();

    TransactionPart build(int partition) {
      return new TransactionPart(
          partition, new Operation.Transaction(conditions, mutations, readKeys), operationIndexes);
    }
  }
}

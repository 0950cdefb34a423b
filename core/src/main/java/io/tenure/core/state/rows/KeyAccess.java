package io.tenure.core.state.rows;

import io.tenure.core.state.format.Key;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.TransactionStep;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The names that an operation uses.
 *
 * @param readKeys the keys whose rows must be loaded
 * @param otherNames the other keys and the lock names, for which only the order of operations
 *     matters
 * @param valueCount how many of the first {@code readKeys} must have their large values too
 */
public record KeyAccess(List<Key> readKeys, List<Key> otherNames, int valueCount) {
  public KeyAccess(List<Key> readKeys, List<Key> otherNames, boolean readsValues) {
    this(readKeys, otherNames, readsValues ? readKeys.size() : 0);
  }

  public static KeyAccess fromOperation(Operation operation) {
    List<Key> readKeys = new ArrayList<>(2);
    if (operation instanceof Operation.Transaction transaction) {
      readKeys.addAll(listValueKeys(transaction));
    }
    KeyAccess access =
        new KeyAccess(
            readKeys, new ArrayList<>(2), operation instanceof Operation.Get ? 1 : readKeys.size());
    access.addOperation(operation);
    return access;
  }

  /** Returns the distinct keys whose values {@code transaction} returns or compares. */
  public static List<Key> listValueKeys(Operation.Transaction transaction) {
    if (!transaction.readsValues()) {
      return List.of();
    }
    return Stream.concat(
            transaction.readKeys().stream(),
            transaction.conditions().stream()
                .filter(Condition.ValueEquals.class::isInstance)
                .map(Condition::key))
        .map(Key::new)
        .distinct()
        .toList();
  }

  /** Returns false if {@link #fromOperation} would have no {@link #readKeys}. */
  public static boolean readsRows(Operation operation) {
    return switch (operation) {
      case Operation.Get _,
          Mutation.Delete _,
          Mutation.Increment _,
          Mutation.Delay _,
          Operation.Transaction _ ->
          true;
      case Mutation.Put _,
          Operation.ClaimNext _,
          Mutation.Acquire _,
          Mutation.Release _,
          Operation.CancelWait _,
          Operation.Scan _,
          Operation.GrantLease _,
          Operation.Renewal _,
          Operation.RevokeLease _,
          Operation.ShowLease _,
          Operation.AwaitGrant _,
          Operation.CheckToken _,
          Operation.ShowLock _,
          Operation.ShowTraffic _,
          TransactionStep _,
          Operation.ListLocks _ ->
          false;
    };
  }

  private void addOperation(Operation operation) {
    switch (operation) {
      case Operation.Get get -> readKeys.add(new Key(get.key()));
      case Mutation.Delete delete -> readKeys.add(new Key(delete.key()));
      case Mutation.Increment increment -> readKeys.add(new Key(increment.key()));
      case Mutation.Delay delay -> readKeys.add(new Key(delay.key()));
      case Mutation.Put put -> otherNames.add(new Key(put.key()));
      case Mutation.Acquire acquire -> otherNames.add(new Key(acquire.name()));
      case Mutation.Release release -> otherNames.add(new Key(release.name()));
      case Operation.CancelWait cancel -> otherNames.add(new Key(cancel.name()));
      case Operation.Transaction transaction -> {
        for (Condition condition : transaction.conditions()) {
          (condition instanceof Condition.LockHeld ? otherNames : readKeys)
              .add(new Key(condition.key()));
        }
        transaction.mutations().forEach(this::addOperation);
      }
      case Operation.Scan _,
          Operation.ClaimNext _,
          Operation.GrantLease _,
          Operation.Renewal _,
          Operation.RevokeLease _,
          Operation.ShowLease _,
          Operation.AwaitGrant _,
          Operation.CheckToken _,
          Operation.ShowLock _,
          Operation.ShowTraffic _,
          TransactionStep _,
          Operation.ListLocks _ -> {}
    }
  }
}

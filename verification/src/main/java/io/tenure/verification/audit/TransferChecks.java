package io.tenure.verification.audit;

import io.tenure.verification.audit.Event.ResourceCall;
import io.tenure.verification.audit.Reply.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Function;

/**
 * Checks transfers between partitions and atomic reads of all balances. Amounts are random, so the
 * difference of two balances identifies a transfer, a balance its index, and only whole transfers
 * sum to 0.
 */
final class TransferChecks {
  /** A call wrote or read the balance at {@code index}. */
  private record Access(long index, boolean isRead, ResourceCall call) {}

  private final Findings findings;
  private final Function<String, NavigableMap<Long, FeedEntry>> changesByKey;
  private final Map<String, Account> accounts = new HashMap<>();

  private static final class Account {
    final Map<Long, Long> indexesByBalance = new HashMap<>(Map.of(0L, 0L));

    /** The changes that no transfer has explained yet. */
    final Map<Long, List<Long>> indexesByDelta = new HashMap<>();

    final List<Access> accesses = new ArrayList<>();

    Account(NavigableMap<Long, FeedEntry> changes) {
      long previousBalance = 0;
      for (FeedEntry change : changes.values()) {
        long balance = ResourceChecks.parseCounter(change.value());
        indexesByBalance.put(balance, change.index());
        indexesByDelta
            .computeIfAbsent(balance - previousBalance, _ -> new ArrayList<>())
            .add(change.index());
        previousBalance = balance;
      }
    }

    /** Attributes the changes by {@code delta} to {@code transfer}, and returns their count. */
    int attributeChanges(long delta, ResourceCall transfer) {
      List<Long> indexes = indexesByDelta.getOrDefault(delta, List.of());
      indexesByDelta.remove(delta);
      indexes.forEach(index -> accesses.add(new Access(index, false, transfer)));
      return indexes.size();
    }
  }

  TransferChecks(Findings findings, Function<String, NavigableMap<Long, FeedEntry>> changesByKey) {
    this.findings = findings;
    this.changesByKey = changesByKey;
  }

  void checkCalls(
      List<ResourceCall> transfers, List<ResourceCall> leasedPuts, List<ResourceCall> reads) {
    transfers.forEach(this::checkTransfer);
    for (ResourceCall put : leasedPuts) {
      if (put.reply().isOk()) {
        getAccount(put.request().key).accesses.add(new Access(put.reply().version(), false, put));
      }
    }
    reads.stream().filter(read -> read.reply().isOk()).forEach(this::checkRead);
    accounts.forEach(
        (key, account) -> {
          findings.expect(
              Check.TRANSFERS,
              account.indexesByDelta.isEmpty() || isLeased(key),
              "a transfer for each change",
              key,
              account.indexesByDelta);
          checkRealTimeOrder(account.accesses);
        });
  }

  private void checkTransfer(ResourceCall transfer) {
    Request request = transfer.request();
    int debitCount = getAccount(request.key).attributeChanges(-request.delta, transfer);
    int creditCount = getAccount(request.secondKey).attributeChanges(request.delta, transfer);
    boolean fitsOutcome =
        transfer.reply().outcome() == Outcome.UNKNOWN
            ? debitCount <= 1
            : debitCount == (transfer.reply().isOk() ? 1 : 0);
    findings.expect(
        Check.TRANSFERS,
        debitCount == creditCount && fitsOutcome,
        "both changes once or neither, as the outcome states",
        transfer,
        List.of(debitCount, creditCount));
  }

  private void checkRead(ResourceCall read) {
    String[] values = read.reply().value().split(",", -1);
    long sum = 0;
    for (int i = 0; i < values.length; i++) {
      String key = read.request().keys.get(i);
      if (isLeased(key) && values[i].isEmpty()) {
        continue; // Its absence identifies no index.
      }
      Account account = getAccount(key);
      long balance = ResourceChecks.parseCounter(values[i]);
      Long index = account.indexesByBalance.get(balance);
      findings.expect(Check.ATOMIC_READS, index != null, "balances of the final feed", read);
      if (index != null) {
        account.accesses.add(new Access(index, true, read));
      }
      sum += isLeased(key) ? 0 : balance;
    }
    findings.expect(Check.ATOMIC_READS, sum == 0, "only whole transfers", read);
  }

  /** No call may end before the start of one that precedes it in the account's order. */
  private void checkRealTimeOrder(List<Access> accesses) {
    accesses.sort(
        Comparator.comparingLong(Access::index)
            .thenComparing(Access::isRead)
            .thenComparingLong(access -> access.call().startNanos()));
    Access lastStarted = null;
    for (Access access : accesses) {
      ResourceCall call = access.call();
      if (lastStarted != null && call.reply().isOk()) {
        findings.expect(
            access.isRead() || lastStarted.isRead() ? Check.ATOMIC_READS : Check.TRANSFERS,
            lastStarted.call().startNanos() <= call.endNanos(),
            "an order of the account's calls that agrees with real time",
            lastStarted,
            access);
      }
      if (lastStarted == null || call.startNanos() > lastStarted.call().startNanos()) {
        lastStarted = access;
      }
    }
  }

  /** Such a key has random values instead of a balance, and no transfer changes it. */
  private static boolean isLeased(String key) {
    return key.endsWith(ResourceWorker.LEASED_KEY);
  }

  private Account getAccount(String key) {
    return accounts.computeIfAbsent(key, _ -> new Account(changesByKey.apply(key)));
  }
}

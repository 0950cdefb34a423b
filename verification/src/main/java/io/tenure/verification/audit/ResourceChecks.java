package io.tenure.verification.audit;

import io.tenure.verification.audit.Event.ResourceCall;
import io.tenure.verification.audit.Event.Share;
import io.tenure.verification.audit.Reply.Outcome;
import io.tenure.verification.audit.Request.CallType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the events of the {@link ResourceWorker}s with each other and with their final feed. */
final class ResourceChecks {
  /** A delay ends like a TTL, which clock drift can shorten. */
  private static final long MIN_NANOS_PER_DELAY_MILLI = 998_000;

  private final RecordedRun run;
  private final Findings findings;

  /** By key and index. */
  private final Map<String, NavigableMap<Long, FeedEntry>> keyChanges = new HashMap<>();

  /** By lock and token. */
  private final Map<String, NavigableMap<Long, FeedEntry>> grants = new HashMap<>();

  ResourceChecks(RecordedRun run, Findings findings) {
    this.run = run;
    this.findings = findings;
    for (Event.ResourceFeed feed : run.listEvents(Event.ResourceFeed.class)) {
      for (FeedEntry entry : feed.entries()) {
        switch (entry.kind()) {
          case "put", "delete" -> getKeyChanges(entry.key()).put(entry.index(), entry);
          case "lock_grant", "shared_lock_grant" ->
              getGrants(entry.key()).put(entry.token(), entry);
          default -> {}
        }
      }
    }
  }

  void checkResources() {
    run.listEvents(Share.class).stream()
        .collect(Collectors.groupingBy(Share::lock))
        .forEach(this::checkCapacity);
    for (Event.RefusedSet set : run.listEvents(Event.RefusedSet.class)) {
      findings.expect(Check.LOCK_SETS, set.heldLocks().isEmpty(), "no lock after a refusal", set);
    }
    for (Event.LostGroup group : run.listEvents(Event.LostGroup.class)) {
      findings.expect(
          Check.LOCK_GROUPS,
          group.callbackCount() == 1 && group.heldLocks().isEmpty(),
          "one callback and no held lock after the loss of a member",
          group);
    }
    run.listEvents(ResourceCall.class).forEach(this::checkOutcome);
    new TransferChecks(findings, this::getKeyChanges)
        .checkCalls(
            listCalls(CallType.TRANSFER),
            listCalls(CallType.PUT).stream().filter(put -> put.request().lease != 0).toList(),
            listCalls(CallType.GET_ATOMICALLY));
    listCalls(CallType.SWAP).forEach(this::checkSwap);
    listCalls(CallType.INCREMENT).stream()
        .collect(Collectors.groupingBy(call -> call.request().key))
        .forEach(this::checkCounter);
    checkClaims();
    keyChanges.keySet().stream()
        .filter(key -> key.contains(ResourceWorker.DEAD_LETTERS))
        .toList()
        .forEach(this::checkDeadLetter);
  }

  private void checkOutcome(ResourceCall call) {
    CallType type = call.request().type;
    boolean isDocumented =
        switch (call.reply().outcome()) {
          case OK, REFUSED, UNKNOWN -> true;
          case CONDITION_FAILED -> type == CallType.SWAP || type == CallType.INCREMENT;
          case LOCK_HELD -> type == CallType.ACQUIRE;
          case STALE_TOKEN -> type == CallType.RELEASE || type == CallType.CLAIM;
          case LEASE_NOT_FOUND ->
              type == CallType.ACQUIRE || type == CallType.CLAIM || call.request().lease != 0;
          case NOT_AUTHORIZED, UNEXPECTED -> false;
        };
    findings.expect(Check.DOCUMENTED_ERRORS, isDocumented, "an outcome that fits the call", call);
  }

  private void checkCapacity(String lock, List<Share> shares) {
    List<Share> holders = new ArrayList<>();
    for (Share share :
        shares.stream().sorted(Comparator.comparingLong(Share::startNanos)).toList()) {
      findings.expect(
          lock.contains(ResourceWorker.CALL_LOCKS) ? Check.LOCK_SETS : Check.CAPACITY,
          getGrants(lock).remove(share.token()) != null,
          "a grant of its own in the final feed",
          share);
      // A grant can arrive after its deadline. Its client then never relied on it.
      if (share.startNanos() < share.endNanos()) {
        holders.removeIf(holder -> holder.endNanos() <= share.startNanos());
        holders.add(share);
        findings.expect(
            Check.CAPACITY,
            holders.stream().mapToInt(Share::countPermits).sum() <= ResourceWorker.PERMITS,
            "the holders' weights within the permits",
            holders);
      }
    }
  }

  private void checkSwap(ResourceCall call) {
    Request request = call.request();
    long version = call.reply().version();
    NavigableMap<Long, FeedEntry> changes = getKeyChanges(request.key);
    if (call.reply().isOk()) {
      String previous = getValueBefore(changes, version);
      findings.expect(
          Check.TRANSACTION_READS,
          getValue(changes.get(version)).equals(request.value)
              && call.reply().value().equals(previous)
              && (request.expectedValue.isEmpty() || request.expectedValue.equals(previous)),
          "the get and the condition to see the value before the transaction's put",
          call,
          previous);
    } else if (call.reply().outcome() == Outcome.CONDITION_FAILED) {
      // The expected value is the caller's own acknowledged put, so only a later one refutes it.
      findings.expect(
          Check.TRANSACTION_READS,
          changes.containsKey(version)
              && changes.headMap(version, /* inclusive= */ false).descendingMap().values().stream()
                  .anyMatch(put -> put.value().equals(request.expectedValue)),
          "a refusal for a version after that of the expected value",
          call);
    }
  }

  private void checkCounter(String key, List<ResourceCall> calls) {
    NavigableMap<Long, FeedEntry> changes = getKeyChanges(key);
    Map<Long, ResourceCall> callsByDelta = new HashMap<>();
    for (ResourceCall call : calls) {
      Reply reply = call.reply();
      FeedEntry change = changes.get(reply.version());
      if (reply.isOk() || reply.outcome() == Outcome.UNKNOWN) {
        callsByDelta.put(call.request().delta, call);
      }
      if (reply.isOk()) {
        findings.expect(
            Check.COUNTERS, getValue(change).equals(reply.value()), "the sum in the feed", call);
      } else if (reply.outcome() == Outcome.CONDITION_FAILED) {
        findings.expect(
            Check.COUNTERS,
            !isInBounds(parseCounter(getValue(change)) + call.request().delta),
            "a refusal only for a sum out of bounds",
            call,
            getValue(change));
      }
    }
    changes.forEach(
        (index, change) -> {
          long value = parseCounter(change.value());
          long delta = value - parseCounter(getValueBefore(changes, index));
          findings.expect(
              Check.COUNTERS,
              isInBounds(value) && callsByDelta.remove(delta) != null,
              "one unrefused increment, within the bounds",
              change);
        });
  }

  private void checkClaims() {
    Map<String, ResourceCall> putsByKey = new HashMap<>();
    listCalls(CallType.PUT).forEach(put -> putsByKey.put(put.request().key, put));
    for (ResourceCall claim : listCalls(CallType.CLAIM)) {
      Reply job = claim.reply();
      if (!job.isOk() || job.version() == 0) {
        continue;
      }
      NavigableMap<Long, FeedEntry> attempts = getGrants(job.value());
      findings.expect(
          Check.JOB_ATTEMPTS,
          attempts.containsKey(job.version())
              && job.attempt() == attempts.headMap(job.version(), /* inclusive= */ true).size()
              && job.attempt() <= ResourceWorker.MAX_ATTEMPTS,
          "the job's count of grants as the attempt, within the limit",
          claim,
          attempts);
      ResourceCall put = putsByKey.get(job.value());
      findings.expect(
          Check.JOB_DELAYS,
          put != null
              && claim.endNanos() - put.startNanos()
                  >= put.request().delayMillis * MIN_NANOS_PER_DELAY_MILLI,
          "no claim before the end of the job's delay",
          claim);
    }
  }

  private void checkDeadLetter(String key) {
    String jobKey = key.replace(ResourceWorker.DEAD_LETTERS, ResourceWorker.QUEUE);
    for (FeedEntry put : getKeyChanges(key).values()) {
      FeedEntry deletion = getKeyChanges(jobKey).get(put.index());
      findings.expect(
          Check.JOB_ATTEMPTS,
          put.value().equals(jobKey)
              && deletion != null
              && deletion.kind().equals("delete")
              && getGrants(jobKey).headMap(put.index()).size() == ResourceWorker.MAX_ATTEMPTS,
          "a move in one record, after the job's last attempt",
          put,
          getGrants(jobKey));
    }
  }

  private List<ResourceCall> listCalls(CallType type) {
    return run.listEvents(ResourceCall.class).stream()
        .filter(call -> call.request().type == type)
        .toList();
  }

  private NavigableMap<Long, FeedEntry> getKeyChanges(String key) {
    return keyChanges.computeIfAbsent(key, _ -> new TreeMap<>());
  }

  private NavigableMap<Long, FeedEntry> getGrants(String lock) {
    return grants.computeIfAbsent(lock, _ -> new TreeMap<>());
  }

  private static String getValueBefore(NavigableMap<Long, FeedEntry> changes, long index) {
    Map.Entry<Long, FeedEntry> previous = changes.lowerEntry(index);
    return previous == null ? "" : previous.getValue().value();
  }

  private static String getValue(@Nullable FeedEntry change) {
    return change == null ? "" : change.value();
  }

  static long parseCounter(String value) {
    return value.isEmpty() ? 0 : Long.parseLong(value);
  }

  private static boolean isInBounds(long value) {
    return value >= 0 && value <= ResourceWorker.MAX_COUNTER_VALUE;
  }
}

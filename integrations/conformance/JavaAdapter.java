import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.client.Bounds;
import io.tenure.client.Change;
import io.tenure.client.ClaimedKey;
import io.tenure.client.ClientOptions;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.Credentials;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.client.DeleteOptions;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Hold;
import io.tenure.client.KeyValue;
import io.tenure.client.LeaderElection;
import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.Lock;
import io.tenure.client.LockGroup;
import io.tenure.client.LockInfo;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.PutOptions;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.TransactionResult;
import io.tenure.client.WatchOptions;
import io.tenure.client.consumer.AssignedShard;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.ConsumerStatus;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.client.consumer.ShardListener;

// Runs the conformance suite's commands, one JSON object per line, on the Java client.

final HexFormat hex = HexFormat.of();
TenureClient client;
Lock lock;
LockSet lockSet;
LockGroup group;
Hold hold;
ClaimedKey claimedJob;
CountDownLatch lost;
Supplier<Object> batchReader;
Lease lease;
LeaderElection.Observer leaderObserver;
FeedConsumer shardConsumer;
final ObjectMapper json = new ObjectMapper();

void main() throws Exception {
  json.getFactory()
      .setStreamReadConstraints(
          StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build());
  for (String line = IO.readln(); line != null; line = IO.readln()) {
    Map<String, Object> response = new HashMap<>();
    try {
      response.put("result", runCommand(json.readTree(line)));
    } catch (TenureException failure) {
      response.put(
          "error", failure.getCode().name().toLowerCase(Locale.ROOT).replace("client_", ""));
      response.put("message", failure.getMessage());
      if (failure instanceof ConditionFailedException refusal) {
        response.put("key", refusal.getKey());
        response.put("current_version", refusal.getCurrentVersion());
      }
    } catch (IllegalArgumentException failure) {
      response = Map.of("error", "invalid_argument", "message", failure.getMessage());
    }
    IO.println(json.writeValueAsString(response));
  }
}

Object runCommand(JsonNode command) throws Exception {
  String key = command.path("key").asText();
  byte[] value = hex.parseHex(command.path("value").asText());
  long version = command.path("version").asLong(-1);
  boolean fenced = command.path("fenced").asBoolean();
  PutOptions putOptions =
      command.path("leased").asBoolean()
          ? PutOptions.defaults().lease(lease)
          : PutOptions.defaults();
  Bounds bounds =
      new Bounds(
          command.path("min").asLong(Long.MIN_VALUE), command.path("max").asLong(Long.MAX_VALUE));
  switch (command.path("operation").asText()) {
    case "connect" -> {
      String endpoints =
          command
              .path("endpoints")
              .valueStream()
              .map(JsonNode::asText)
              .collect(Collectors.joining(","));
      Path caFile = Path.of(command.path("ca_file").asText());
      client =
          TenureClient.connect(
              ClientOptions.endpoints(endpoints)
                  .credentials(Credentials.token(caFile, command.path("token").asText()))
                  .connectTimeout(Duration.ofSeconds(30))
                  .callTimeout(getDuration(command, "timeout", 30)));
    }
    case "close" -> client.close();
    case "get" -> {
      return client.get(key).map(this::encodeEntry).orElse(null);
    }
    case "put" -> {
      PutOptions options = version < 0 ? putOptions : putOptions.ifVersion(version);
      options = command.has("ttl") ? options.ttl(getDuration(command, "ttl", 0)) : options;
      return client.put(key, value, fenced ? options.fencedBy(lock) : options);
    }
    case "delete" -> {
      DeleteOptions options =
          version < 0 ? DeleteOptions.defaults() : DeleteOptions.defaults().ifVersion(version);
      return client.delete(key, fenced ? options.fencedBy(lock) : options).existed();
    }
    case "increment" -> {
      return fenced
          ? client
              .transaction()
              .fencedBy(lock)
              .increment(key, 1)
              .commitWithResult()
              .counters()
              .get(key)
          : client.increment(key, 1, bounds).value();
    }
    case "get_ttl" -> {
      return client.get(key).orElseThrow().ttl().orElse(Duration.ZERO).toMillis() / 1e3;
    }
    case "get_all_atomically" -> {
      return encodeEntries(
          client.getAllAtomically(
              command.path("keys").valueStream().map(JsonNode::asText).toList()));
    }
    case "get_all" -> {
      return encodeEntries(
          client.getAll(command.path("keys").valueStream().map(JsonNode::asText).toList()));
    }
    case "put_all" -> {
      return client.putAll(
          command
              .path("keys")
              .valueStream()
              .collect(Collectors.toMap(JsonNode::asText, name -> value)));
    }
    case "delete_all" -> {
      return client
          .deleteAll(command.path("keys").valueStream().map(JsonNode::asText).toList())
          .values()
          .stream()
          .filter(result -> result.existed())
          .count();
    }
    case "swap" -> {
      return encodeEntries(
          client
              .transaction()
              .ifValue(key, hex.parseHex(command.path("expected").asText()))
              .get(key)
              .get(key + "count")
              .put(key, value)
              .increment(key + "count", 1, bounds)
              .commitWithResult()
              .values());
    }
    case "put_all_atomically" -> {
      var transaction = client.transaction();
      command.path("keys").forEach(name -> transaction.put(name.asText(), value, putOptions));
      return transaction.commitWithResult().version();
    }
    case "transfer" -> {
      TransactionResult result =
          client
              .transaction()
              .increment(key, -1, bounds)
              .increment(command.path("keys").path(0).asText(), 1)
              .commitWithResult();
      return Map.of(
          "version",
          result.version(),
          "counters",
          result.counters(),
          "id",
          result.transactionId().orElseThrow());
    }
    case "scan" -> {
      ScanOptions options = ScanOptions.defaults().endBefore(command.path("end_before").asText());
      options = command.path("reverse").asBoolean() ? options.reverse() : options;
      options = command.has("limit") ? options.limit(command.path("limit").asLong()) : options;
      return client.scan(key, options).stream().map(KeyValue::key).toList();
    }
    case "delete_prefix" -> {
      return client.deletePrefix(key);
    }
    case "acquire" -> {
      trackLock(client.acquireLock(key, createLockOptions(command)));
      return lock.fencingToken();
    }
    case "acquire_all" -> {
      List<String> names = command.path("keys").valueStream().map(JsonNode::asText).toList();
      lockSet = client.acquireAll(names, createLockOptions(command));
      trackHold(lockSet);
      return names.stream().collect(Collectors.toMap(name -> name, lockSet::fencingToken));
    }
    case "create_group" -> group = client.createLockGroup(getDuration(command, "ttl", 10));
    case "select_group" -> trackHold(group);
    case "put_under_set" -> {
      return client.transaction().fencedBy(lockSet).put(key, value).commit();
    }
    case "claim" -> {
      Optional<ClaimedKey> job = client.claimNext(key, createLockOptions(command));
      job.map(ClaimedKey::lock).ifPresent(this::trackLock);
      return job.map(ClaimedKey::entry).map(this::encodeEntry).orElse(null);
    }
    case "submit_job" -> {
      return client.put(key, value, PutOptions.defaults().delay(getDuration(command, "delay", 0)));
    }
    case "claim_job" -> {
      DeadLetterPolicy policy =
          new DeadLetterPolicy(
              command.path("max_attempts").asInt(), command.path("dead_letter").asText());
      claimedJob = client.claimNext(key, createLockOptions(command), policy).orElse(null);
      return claimedJob == null ? null : List.of(claimedJob.entry().key(), claimedJob.attempt());
    }
    case "retry_later" -> client.retryLater(claimedJob, getDuration(command, "delay", 0));
    case "finish" -> {
      return client
          .transaction()
          .ifVersion(lock.name(), version)
          .fencedBy(lock)
          .delete(lock.name())
          .put(key + "result", value)
          .increment(key + "count", 1)
          .release(lock)
          .commitWithResult()
          .counters();
    }
    case "release" -> hold.release();
    case "is_held" -> {
      return hold.isHeld();
    }
    case "get_time_left" -> {
      return hold.timeLeft().toNanos() / 1e9;
    }
    case "wait_for_loss" -> {
      return lost.await(getDuration(command, "wait", 0).toNanos(), TimeUnit.NANOSECONDS);
    }
    case "watch" -> batchReader = createBatchReader(client.watch(WatchOptions.key(key)));
    case "read_feed" ->
        batchReader = createBatchReader(client.openFeed(createFeedOptions(command)));
    case "consume_feed" -> {
      FeedConsumer consumer =
          new Consumers(client)
              .openInstance(command.path("consumer").asText(), createConsumerOptions(command));
      batchReader = () -> readBatch(consumer);
    }
    case "read_batch" -> {
      return batchReader.get();
    }
    case "consume_exactly_once" ->
        shardConsumer =
            new Consumers(client)
                .openInstance(
                    command.path("consumer").asText(),
                    createConsumerOptions(command).applicationCursors(createShardListener()));
    case "read_shard_batch" -> {
      return readShardBatch();
    }
    case "acknowledge" -> shardConsumer.acknowledge();
    case "grant_lease" -> {
      lease = client.grantLease(key, LeaseOptions.ttl(getDuration(command, "ttl", 10)));
      trackHold(lease);
      return Long.toString(lease.id());
    }
    case "select_lease" -> trackHold(lease);
    case "campaign" -> {
      LeaderElection.Leadership leadership =
          new LeaderElection(client, key)
              .campaign(command.path("holder").asText(), getDuration(command, "ttl", 10));
      trackLock(leadership.lock());
      return leadership.term();
    }
    case "observe_leader" -> {
      leaderObserver = new LeaderElection(client, key).observe();
      return encodeLeader(leaderObserver.getLeader());
    }
    case "wait_for_leader_change" -> {
      leaderObserver.awaitChange(Duration.ofHours(1));
      return encodeLeader(leaderObserver.getLeader());
    }
    default -> {
      return runManagementCommand(command, key, command.path("consumer").asText());
    }
  }
  return null;
}

Object runManagementCommand(JsonNode command, String key, String consumer) {
  Consumers consumers = new Consumers(client);
  long token = command.path("fencing_token").asLong();
  long leaseId = command.path("lease").asLong();
  switch (command.path("operation").asText()) {
    case "get_leader" -> {
      return encodeLeader(new LeaderElection(client, key).getLeader());
    }
    case "get_lock_info" -> {
      return client.getLockInfo(key).map(this::encodeLock).orElse(null);
    }
    case "list_locks" -> {
      return client.listLocks(key).stream().map(this::encodeLock).toList();
    }
    case "check_token" -> {
      return client.checkToken(key, token);
    }
    case "revoke_lock" -> client.releaseLock(key, token);
    case "get_lease_info" -> {
      return client
          .getLeaseInfo(leaseId)
          .map(
              info ->
                  Map.of(
                      "id",
                      Long.toString(info.id()),
                      "ttl",
                      info.ttl().toMillis() / 1e3,
                      "time_left",
                      info.timeLeft().toMillis() / 1e3,
                      "revoked",
                      info.revoked(),
                      "keys",
                      info.keys(),
                      "locks",
                      info.locks()))
          .orElse(null);
    }
    case "renew_lease" -> client.renewLease(leaseId);
    case "revoke_lease" -> client.revokeLease(leaseId);
    case "list_consumers" -> {
      return consumers.listStatuses().stream()
          .collect(
              Collectors.toMap(
                  ConsumerStatus::name,
                  status ->
                      List.of(
                          status.instances().size(),
                          status.lag().recordCount(),
                          status.lag().retention().toMillis() / 1e3)));
    }
    case "get_consumer_info" -> {
      return consumers
          .findStatus(consumer)
          .map(
              status ->
                  Map.of(
                      "snapshot_complete",
                      status.lag().snapshotPartitionCount() == 0,
                      "shards",
                      consumers.listShards(consumer).stream()
                          .map(
                              shard ->
                                  List.of(
                                      shard.index(),
                                      shard.owner().orElse(""),
                                      shard.lag().recordCount()))
                          .toList()))
          .orElse(null);
    }
    case "reset_consumer" -> consumers.resetConsumer(consumer, parseStart(command));
    case "skip_change" -> consumers.skipChange(consumer, command.path("change_id").asText());
    case "delete_consumer" -> {
      return consumers.deleteConsumer(consumer);
    }
    default -> throw new AssertionError("unknown operation in " + command);
  }
  return null;
}

Object encodeLeader(Optional<LeaderElection.Leader> leader) {
  return leader.map(present -> List.of(present.candidate(), present.term())).orElse(null);
}

Object encodeLock(LockInfo info) {
  return Map.of(
      "name",
      info.name(),
      "grants",
      info.grants().stream()
          .map(
              grant ->
                  List.of(
                      grant.fencingToken(),
                      Long.toString(grant.leaseId()),
                      grant.holder(),
                      grant.principal(),
                      grant.mode().isExclusive() ? 0 : grant.mode().weight()))
          .toList(),
      "time_left",
      info.grants().getFirst().timeLeft().toMillis() / 1e3,
      "waiter_count",
      info.waiterCount(),
      "waiters",
      info.waiters().stream().map(LockInfo.Waiter::holder).toList());
}

Object encodeChanges(List<Change> changes) {
  return changes.stream()
      .map(
          change ->
              Map.of(
                  "id",
                  change.id(),
                  "partition",
                  change.partition(),
                  "kind",
                  change.kind().name().toLowerCase(Locale.ROOT),
                  "key",
                  change.key(),
                  "snapshot",
                  change.isSnapshot(),
                  "value",
                  hex.formatHex(change.value())))
      .toList();
}

ShardListener createShardListener() {
  return new ShardListener() {
    @Override
    public Optional<FeedCursor> onAssigned(AssignedShard shard) {
      return sendCallback("assigned", shard).map(FeedCursor::parse);
    }

    @Override
    public void onRevoked(AssignedShard shard) {
      sendCallback("revoked", shard);
    }
  };
}

Optional<String> sendCallback(String name, AssignedShard shard) {
  try {
    IO.println(
        json.writeValueAsString(
            Map.of("callback", name, "shard", shard.index(), "token", shard.fencingToken())));
    return Optional.ofNullable(json.readTree(IO.readln()).path("cursor").textValue());
  } catch (IOException failure) {
    throw new UncheckedIOException(failure);
  }
}

Object readShardBatch() {
  if (shardConsumer.isFinished()) {
    shardConsumer.close();
    return null;
  }
  return Map.of(
      "changes",
      encodeChanges(shardConsumer.poll(Duration.ofSeconds(1))),
      "cursors",
      shardConsumer.getCursorsToStore().entrySet().stream()
          .map(
              entry ->
                  List.of(
                      entry.getKey().index(),
                      entry.getKey().fencingToken(),
                      entry.getValue().toString()))
          .toList());
}

ConsumerOptions createConsumerOptions(JsonNode command) {
  return ConsumerOptions.of(createFeedOptions(command))
      .label(command.path("label").asText("java"))
      .maxBatchChanges(command.path("max_batch_changes").asInt(500));
}

Duration getDuration(JsonNode command, String name, double defaultSeconds) {
  return Duration.ofMillis((long) (command.path(name).asDouble(defaultSeconds) * 1000));
}

Object encodeEntry(KeyValue entry) {
  return Map.of(
      "key", entry.key(), "value", hex.formatHex(entry.value()), "version", entry.version());
}

Object encodeEntries(Map<String, KeyValue> entries) {
  return entries.values().stream().collect(Collectors.toMap(KeyValue::key, this::encodeEntry));
}

List<String> encodeValues(List<Change> changes) {
  return changes.stream().map(Change::value).map(hex::formatHex).toList();
}

void trackLock(Lock newLock) {
  lock = newLock;
  trackHold(newLock);
}

void trackHold(Hold newHold) {
  hold = newHold;
  lost = new CountDownLatch(1);
  hold.onLost(lost::countDown);
}

LockOptions createLockOptions(JsonNode command) {
  LockOptions.Builder options =
      (command.path("leased").asBoolean()
              ? LockOptions.lease(lease)
              : LockOptions.ttl(getDuration(command, "ttl", 10)))
          .waitUpTo(getDuration(command, "wait", 0))
          .holder(command.path("holder").asText());
  options = command.path("grouped").asBoolean() ? options.group(group) : options;
  if (command.has("permits")) {
    return options.mode(
        LockMode.ofPermits(command.path("permits").asInt(), command.path("weight").asInt(1)));
  }
  return command.path("shared").asBoolean() ? options.shared() : options;
}

FeedOptions parseStart(JsonNode command) {
  return command.has("cursor")
      ? FeedOptions.from(FeedCursor.parse(command.path("cursor").asText()))
      : FeedOptions.parseStart(command.path("start").asText("latest"));
}

FeedOptions createFeedOptions(JsonNode command) {
  FeedOptions options =
      command.has("prefixes")
          ? parseStart(command)
              .prefixes(command.path("prefixes").valueStream().map(JsonNode::asText).toList())
          : parseStart(command).prefix(command.path("key").asText());
  if (command.has("partitions")) {
    options =
        options.partitions(command.path("partitions").valueStream().map(JsonNode::asInt).toList());
  }
  options = command.path("snapshot_if_expired").asBoolean() ? options.snapshotIfExpired() : options;
  return command.path("finite").asBoolean() ? options.untilCaughtUp() : options;
}

Supplier<Object> createBatchReader(FeedReader reader) {
  Iterator<FeedBatch> batches = reader.iterator();
  return () -> {
    if (!batches.hasNext()) {
      return null;
    }
    FeedBatch batch = batches.next();
    return Map.of(
        "values",
        encodeValues(batch.changes()),
        "transactions",
        batch.changes().stream()
            .flatMap(
                change ->
                    change
                        .transactionId()
                        .map(id -> List.of(id, change.transactionPartitions()))
                        .stream())
            .toList(),
        "cursor",
        batch.cursor().toString(),
        "changes",
        encodeChanges(batch.changes()),
        "snapshot_complete",
        batch.cursor().isSnapshotComplete());
  };
}

Object readBatch(FeedConsumer consumer) {
  if (consumer.isFinished()) {
    consumer.close();
    return null;
  }
  List<String> values = encodeValues(consumer.poll(Duration.ofSeconds(1)));
  consumer.acknowledge();
  return Map.of("values", values);
}

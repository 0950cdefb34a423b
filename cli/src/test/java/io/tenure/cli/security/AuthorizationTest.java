package io.tenure.cli.security;

import static io.tenure.cli.security.SecureCluster.DISTANT_EXPIRY;
import static io.tenure.cli.security.SecureCluster.assertNotAuthorized;
import static io.tenure.cli.security.SecureCluster.exchangeFrames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.cli.local.LocalProcess;
import io.tenure.client.Change;
import io.tenure.client.Credentials;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.KeyValue;
import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.TlsCredentials;
import io.tenure.client.system.OperationClient;
import io.tenure.protocol.AttemptId;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.Delegation;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedOpen;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import io.tenure.runtime.Address;
import io.tenure.server.process.BootClock;
import io.tenure.transport.PemFile;
import io.tenure.transport.TlsContexts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks that a role limited to the prefix {@code shop/} reaches nothing under {@code bank/}. */
@Timeout(120)
class AuthorizationTest {
  private static final List<String> SHOP = List.of("shop/");

  private static SecureCluster cluster;
  private static Credentials shopCredentials;
  private static TenureClient shop;
  private static TenureClient admin;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory);
    admin = cluster.admin;
    shopCredentials =
        cluster.loadToken(
            cluster.createPrincipal(
                "shop", role -> role.read = role.write = role.lock = role.feed = SHOP));
    shop = cluster.connect(shopCredentials);
    admin.put("bank/{t}/balance", "confidential");
  }

  @AfterAll
  static void stopCluster() {
    shop.close();
    cluster.close();
  }

  @Test
  void limitsKeysAndScans() {
    shop.put("shop/keys/a", "1");
    assertThat(shop.scan("shop/keys/").stream().map(KeyValue::key)).containsExactly("shop/keys/a");
    for (String key : List.of("bank/{t}/balance", "bank/absent", "shop", "shopping")) {
      assertNotAuthorized(() -> shop.get(key));
      assertNotAuthorized(() -> shop.put(key, "0"));
      assertNotAuthorized(() -> shop.delete(key));
    }
    for (String prefix : List.of("", "shop", "bank/", Keys.INTERNAL_PREFIX)) {
      assertNotAuthorized(() -> shop.scan(prefix).nextPage());
      assertNotAuthorized(() -> shop.listLocks(prefix));
    }
    assertThat(admin.get("bank/{t}/balance").orElseThrow().valueAsString())
        .isEqualTo("confidential");
  }

  @Test
  void requiresBothPermissionsOfClaimIncrementAndPrefixDeletion() throws Exception {
    admin.put("shop/{q}/1", "1");
    for (var principal :
        List.of(
            cluster.createPrincipal("queue-reader", role -> role.read = SHOP),
            cluster.createPrincipal("queue-writer", role -> role.write = role.lock = SHOP))) {
      try (TenureClient client = cluster.connect(cluster.loadToken(principal))) {
        assertNotAuthorized(() -> client.claimNext("shop/{q}/", LockOptions.defaults()));
        assertNotAuthorized(() -> client.increment("shop/{q}/1", 1));
        assertNotAuthorized(() -> client.deletePrefix("shop/{q}/"));
      }
    }
    assertNotAuthorized(() -> shop.claimNext("bank/{t}/", LockOptions.defaults()));
    assertThat(shop.increment("shop/{q}/1", 1).value()).isEqualTo(2);
    shop.claimNext("shop/{q}/", LockOptions.defaults()).orElseThrow().close();
    assertThat(shop.deletePrefix("shop/{q}/")).isOne();
  }

  @Test
  void requiresReadPermissionForGetsAndValueConditions() throws Exception {
    admin.put("shop/{v}/1", "1");
    var principal = cluster.createPrincipal("value-writer", role -> role.write = SHOP);
    try (TenureClient client = cluster.connect(cluster.loadToken(principal))) {
      assertNotAuthorized(() -> client.getAllAtomically(List.of("shop/{v}/1")));
      assertNotAuthorized(
          () -> client.transaction().get("shop/{v}/1").delete("shop/{v}/1").commitWithResult());
      assertNotAuthorized(
          () -> client.transaction().ifValue("shop/{v}/1", "1").delete("shop/{v}/1").commit());
    }
    assertNotAuthorized(() -> shop.getAllAtomically(List.of("shop/{t}/a", "bank/{t}/balance")));
    assertThat(shop.getAllAtomically(List.of("shop/{v}/1"))).containsOnlyKeys("shop/{v}/1");
  }

  @Test
  void checksEveryKeyOfTransactionAcrossPartitionsAndRefusesStepsOfClients() {
    List<String> keys = IntStream.range(0, 8).mapToObj(index -> "shop/cross-" + index).toList();
    Supplier<Transaction> writeAll =
        () -> {
          Transaction transaction = shop.transaction();
          keys.forEach(key -> transaction.put(key, "1"));
          return transaction;
        };

    for (int index = 0; index < 4; index++) {
      String foreignKey = "bank/cross-" + index;
      assertNotAuthorized(() -> writeAll.get().delete(foreignKey).commitWithResult());
      assertNotAuthorized(() -> writeAll.get().get(foreignKey).commitWithResult());
      assertNotAuthorized(() -> writeAll.get().ifAbsent(foreignKey).commitWithResult());
    }
    assertThat(shop.getAllAtomically(keys)).isEmpty();
    try (FeedReader reader = admin.openFeed(FeedOptions.fromLatest().prefix("shop/cross-"))) {
      assertThat(writeAll.get().commitWithResult().transactionId()).isPresent();
      List<Change> changes = new ArrayList<>();
      while (changes.size() < keys.size()) {
        changes.addAll(reader.poll(Duration.ofSeconds(30)).orElseThrow().changes());
      }
      assertThat(changes.stream().map(change -> change.principal().orElseThrow()).distinct())
          .singleElement()
          .asString()
          .startsWith("shop");
    }
    for (TenureClient client : List.of(shop, admin)) {
      Result result =
          OperationClient.of(client)
              .submitOperation(0, new TransactionStep.Abort(new AttemptId(1, 1, 1)), null)
              .join();
      assertThat(result.hasCode(ErrorCode.NOT_AUTHORIZED)).isTrue();
    }
    keys.forEach(shop::delete);
  }

  @Test
  void checksEveryLockOfASetAndEachSharedGrant() {
    LockOptions options = LockOptions.ttl(Duration.ofHours(1));
    List<String> names =
        new ArrayList<>(IntStream.range(0, 20).mapToObj(i -> "shop/set/" + i).toList());
    shop.acquireAll(names, options).close();
    for (int i = 0; i < 4; i++) {
      names.set(0, "bank/set/" + i);
      assertNotAuthorized(() -> shop.acquireAll(names, options));
      assertThat(shop.listLocks("shop/set/")).isEmpty();
    }
    assertNotAuthorized(() -> shop.acquireLock("bank/shared", options.shared()));
    try (Lock own = shop.acquireLock("shop/shared", options.shared());
        Lock foreign = admin.acquireLock("shop/shared", options.shared())) {
      assertNotAuthorized(() -> shop.releaseLock("shop/shared", foreign.fencingToken()));
      shop.releaseLock("shop/shared", own.fencingToken());
      assertThat(admin.checkToken("shop/shared", foreign.fencingToken())).isTrue();
    }
  }

  @Test
  void requiresWritePermissionOnBothPrefixesOfDeadLetter() throws Exception {
    LockOptions options = LockOptions.defaults();
    DeadLetterPolicy policy = new DeadLetterPolicy(1, "shop/{d}/dead/");
    admin.put("shop/{d}/queue/1", "1");
    var principal =
        cluster.createPrincipal(
            "dead-letter-writer",
            role -> {
              role.read = role.lock = SHOP;
              role.write = List.of(policy.prefix());
            });
    try (TenureClient client = cluster.connect(cluster.loadToken(principal))) {
      assertNotAuthorized(() -> client.claimNext("shop/{d}/queue/", options, policy));
      client.retryLater(client.claimNext("shop/{d}/queue/", options).orElseThrow(), Duration.ZERO);
    }
    assertNotAuthorized(
        () -> shop.claimNext("shop/{d}/queue/", options, new DeadLetterPolicy(1, "bank/{d}/")));
    assertNotAuthorized(
        () -> shop.transaction().delay("bank/{t}/balance", Duration.ofHours(1)).commit());
    assertThat(shop.claimNext("shop/{d}/queue/", options, policy)).isEmpty();
    assertThat(shop.scan("shop/{d}/").stream().map(KeyValue::key))
        .containsExactly("shop/{d}/dead/1");
  }

  @Test
  void checksEveryPartOfATransaction() {
    List<UnaryOperator<Transaction>> parts =
        List.of(
            transaction -> transaction.ifVersion("bank/{t}/balance", 1),
            transaction -> transaction.ifAbsent("bank/{t}/balance"),
            transaction -> transaction.fencedBy("bank/{t}/lock", 1),
            transaction -> transaction.release("bank/{t}/lock", 1),
            transaction -> transaction.put("bank/{t}/balance", "0"),
            transaction -> transaction.increment("bank/{t}/balance", 1),
            transaction -> transaction.delete("bank/{t}/balance"));
    for (UnaryOperator<Transaction> part : parts) {
      assertNotAuthorized(
          () ->
              part.apply(shop.transaction().ifAbsent("shop/{t}/a").put("shop/{t}/a", "1"))
                  .commit());
    }
    assertThat(shop.transaction().ifAbsent("shop/{t}/a").put("shop/{t}/a", "1").commit())
        .isPositive();
  }

  @Test
  void limitsLocksAndFencedWrites() {
    try (Lock foreign = admin.acquireLock("bank/lock");
        Lock own = shop.acquireLock("shop/lock")) {
      assertNotAuthorized(() -> shop.acquireLock("bank/lock"));
      assertNotAuthorized(() -> shop.getLockInfo("bank/lock"));
      assertNotAuthorized(() -> shop.checkToken("bank/lock", foreign.fencingToken()));
      assertNotAuthorized(() -> shop.releaseLock("bank/lock", foreign.fencingToken()));
      assertNotAuthorized(
          () ->
              shop.put(
                  "shop/fenced",
                  "1",
                  PutOptions.defaults().fencedBy("bank/lock", foreign.fencingToken())));
      assertNotAuthorized(() -> shop.put("bank/fenced", "1", PutOptions.defaults().fencedBy(own)));
      assertThat(shop.put("shop/fenced", "1", PutOptions.defaults().fencedBy(own))).isPositive();
    }
  }

  @Test
  void needsNoReadPermissionForWriteFencedFromAnotherPartition() throws Exception {
    try (TenureClient writer =
            cluster.connect(
                cluster.loadToken(
                    cluster.createPrincipal("writer", role -> role.write = role.lock = SHOP)));
        Lock own = writer.acquireLock("shop/writer-lock");
        Lock foreign = admin.acquireLock("bank/writer-lock")) {
      for (int index = 0; index < 16; index++) {
        String key = "shop/written-" + index;
        assertThat(writer.put(key, "1", PutOptions.defaults().fencedBy(own))).isPositive();
        assertNotAuthorized(() -> writer.transaction().fencedBy(foreign).put(key, "2").commit());
      }
    }
  }

  @Test
  void protectsAnotherPrincipalsLeaseUnderASharedPrefix() {
    try (Lock lock = admin.acquireLock("shop/{l}/lock");
        Lease own = shop.grantLease("shop/{l}", LeaseOptions.defaults())) {
      assertNotAuthorized(() -> shop.releaseLock(lock.name(), lock.fencingToken()));
      assertNotAuthorized(() -> shop.renewLease(lock.leaseId()));
      assertNotAuthorized(() -> shop.revokeLease(lock.leaseId()));
      assertNotAuthorized(() -> shop.getLeaseInfo(lock.leaseId()));
      assertNotAuthorized(
          () -> shop.put("shop/{l}/key", "1", PutOptions.defaults().lease(lock.leaseId())));
      assertThat(admin.getLeaseInfo(lock.leaseId()).orElseThrow().revoked()).isFalse();
      assertThat(shop.checkToken(lock.name(), lock.fencingToken())).isTrue();

      shop.renewLease(own.id());
      admin.revokeLease(own.id());
      assertThat(shop.getLeaseInfo(own.id()).orElseThrow().revoked()).isTrue();
    }
  }

  @Test
  void limitsTheLiveFeedTheBacklogAndTheSnapshot() throws Exception {
    String prefix = "{feed}/shop/";
    try (TenureClient reader =
            cluster.connect(
                cluster.loadToken(
                    cluster.createPrincipal("reader", role -> role.feed = List.of(prefix))));
        FeedReader live = reader.openFeed(FeedOptions.fromLatest().prefix(prefix));
        Lease lease = admin.grantLease(prefix, LeaseOptions.defaults())) {
      admin
          .transaction()
          .put("{feed}/bank/a", "confidential")
          .put(prefix + "a", new byte[1], PutOptions.defaults().lease(lease))
          .commit();
      List<Change> liveChanges = new ArrayList<>();
      while (liveChanges.isEmpty()) {
        live.poll(Duration.ofSeconds(1)).ifPresent(batch -> liveChanges.addAll(batch.changes()));
      }
      assertThat(liveChanges).extracting(Change::key).containsExactly(prefix + "a");
      assertThat(liveChanges.getFirst().principal()).contains("admin");
      assertThat(
              readKeys(
                  reader, FeedOptions.fromSnapshot().prefixes(List.of(prefix + "0", prefix + "a"))))
          .containsExactly(prefix + "a");
      assertThatThrownBy(
              () ->
                  readKeys(reader, FeedOptions.fromEarliest().prefixes(List.of(prefix, "~other/"))))
          .hasMessageContaining("~other/");
      for (FeedOptions start : List.of(FeedOptions.fromEarliest(), FeedOptions.fromSnapshot())) {
        assertThat(readKeys(reader, start.prefix(prefix))).containsExactly(prefix + "a");
        assertNotAuthorized(() -> readKeys(reader, start));
        assertNotAuthorized(() -> readKeys(reader, start.prefix("{feed}/")));
        assertNotAuthorized(() -> readKeys(reader, start.kinds(Change.Kind.LEASE_GRANT)));
      }
      assertNotAuthorized(() -> readKeys(reader, FeedOptions.fromLatest()));
      assertNotAuthorized(() -> reader.put(prefix + "a", "1"));
      assertNotAuthorized(() -> reader.grantLease(prefix, LeaseOptions.defaults()));
    }
  }

  @Test
  void ignoresASubscriptionThatIsPipelinedBehindARefusedOpen() throws Exception {
    for (LocalProcess node : cluster.processes.getNodes()) {
      assertThat(
              exchangeFrames(
                  node.getAddress(),
                  shopCredentials,
                  new Hello(Hello.ANY_CLUSTER, Role.FEED, Member.NONE),
                  new FeedOpen(1, FeedFilter.ALL),
                  new FeedSubscribe(0, 0, 1, LogPosition.ORIGIN)))
          .startsWith("NOT_AUTHORIZED");
    }
  }

  @Test
  void consumerNeedsOnlyItsNameAndItsFeedPrefix() throws Exception {
    String token =
        cluster.createPrincipal(
            "packer",
            role -> {
              role.feed = List.of("parcel/");
              role.consumers = List.of("packing");
            });
    admin.put("parcel/1", "new");
    ConsumerOptions options =
        ConsumerOptions.of(FeedOptions.fromEarliest().prefix("parcel/").untilCaughtUp());
    try (TenureClient client = cluster.connect(cluster.loadToken(token))) {
      Consumers consumers = new Consumers(client);
      try (FeedConsumer consumer = consumers.openInstance("packing", options)) {
        assertThat(consumer.poll(Duration.ofMinutes(1)))
            .map(Change::key)
            .containsExactly("parcel/1");
        consumer.acknowledge();
      }
      assertThat(consumers.findStatus("packing").orElseThrow().lag().unavailablePartitionCount())
          .isZero();
      assertNotAuthorized(() -> consumers.openInstance("other", options));
      assertNotAuthorized(consumers::listStatuses);
      assertThatThrownBy(() -> consumers.findStatus("other"))
          .hasMessage("principal 'packer' has no consumers permission on 'other'");
      assertThatThrownBy(consumers::listStatuses)
          .hasMessage("principal 'packer' has no admin permission");
    }
  }

  @Test
  void grantsInternalKeysByConsumerNameOnly() throws Exception {
    String token =
        cluster.createPrincipal(
            "everything",
            role -> {
              role.read = role.write = role.lock = role.feed = List.of("");
              role.consumers = List.of("billing");
            });
    byte[] ownKey = encodeKey(Keys.getConsumerPrefix("billing") + "cursor");
    byte[] foreignKey = encodeKey(Keys.getConsumerPrefix("billing-2") + "cursor");
    runOperation(admin, new Mutation.Put(foreignKey, new byte[1]));
    try (TenureClient client = cluster.connect(cluster.loadToken(token))) {
      runOperation(client, new Mutation.Put(ownKey, new byte[1]));
      assertThat(runOperation(client, new Operation.Get(ownKey))).isInstanceOf(Result.Found.class);
      assertNotAuthorized(() -> runOperation(client, new Operation.Get(foreignKey)));
      assertNotAuthorized(() -> runOperation(client, new Mutation.Delete(foreignKey)));
      assertNotAuthorized(
          () -> runOperation(client, new Mutation.Acquire(foreignKey, 0, 1000, "", false)));
      assertNotAuthorized(
          () ->
              runOperation(
                  client,
                  new Operation.Scan(encodeKey(Keys.INTERNAL_PREFIX + "{t}"), new byte[0], 1)));
      assertThat(client.scan("\0").stream()).isEmpty();
      assertThat(readKeys(client, FeedOptions.fromEarliest()))
          .contains("bank/{t}/balance")
          .noneMatch(key -> key.startsWith(Keys.INTERNAL_PREFIX));
    }
  }

  @Test
  void limitsANodeThatActsOnBehalfOfAPrincipal() throws Exception {
    TlsContexts node =
        TlsContexts.loadForClient(
            cluster.security.getCaFile(), cluster.security.getCertificateFile("node"));
    cluster.security.issueClientCertificate(
        "shop",
        List.of(),
        SecureCluster.DISTANT_EXPIRY,
        cluster.security.getCertificateFile("shop-http"));
    try (TenureClient delegated = cluster.connect(createVouchedCredentials(node, "shop-http"));
        Lease lease = shop.grantLease("shop/", LeaseOptions.defaults())) {
      assertThat(delegated.getLeaseInfo(lease.id())).isPresent();
      assertNotAuthorized(() -> delegated.get("bank/{t}/balance"));
    }
    assertNotAuthorized(() -> cluster.connect(createVouchedCredentials(node, "manager")));
    TlsContexts client =
        TlsContexts.loadForClient(
            cluster.security.getCaFile(), cluster.security.getCertificateFile("admin"));
    assertNotAuthorized(() -> cluster.connect(createVouchedCredentials(client, "shop-http")));
  }

  private Credentials createVouchedCredentials(TlsContexts presenter, String certificateName)
      throws IOException {
    Path file = cluster.security.getCertificateFile(certificateName);
    X509Certificate holder =
        new PemFile(file, Files.readAllBytes(file)).parseCertificates().getFirst();
    return TlsCredentials.createForServer(
        presenter, new Authenticate("", Delegation.createUnsigned(holder)));
  }

  @Test
  void keepsEqualRequestIdsOfTwoPrincipalsApart() throws Exception {
    JsonNode partition =
        new ObjectMapper()
            .readTree(
                CommandRunner.runCommand(
                    0, "partition show shop/{r} --json" + formatConnectionOptions("admin")));
    Address primary =
        cluster.processes.getNodes().stream()
            .filter(node -> node.getName().equals(partition.get("primary").asText()))
            .findFirst()
            .orElseThrow()
            .getAddress();
    int keyCount = 0;
    for (Credentials credentials :
        List.of(
            shopCredentials,
            cluster.processes.createClientOptions().getCredentials(),
            shopCredentials)) {
      Operation put = new Mutation.Put(encodeKey("shop/{r}/" + keyCount++), new byte[1]);
      Request request =
          new Request(
              7,
              1,
              1,
              1,
              partition.get("partition").asInt(),
              partition.get("primary_epoch").asLong(),
              TimeUnit.NANOSECONDS.toMillis(BootClock.getNanos()) + 30_000,
              put);
      assertThat(
              exchangeFrames(
                  primary,
                  credentials,
                  new Hello(Hello.ANY_CLUSTER, Role.CLIENT, Member.NONE),
                  request))
          .startsWith("Written");
    }
    assertThat(shop.scan("shop/{r}/").stream().map(KeyValue::key))
        .containsExactly("shop/{r}/0", "shop/{r}/1");
  }

  @Test
  void reservesOperatorCommandsForAdmins() throws Exception {
    cluster.issueCertificate("shop", "shop", DISTANT_EXPIRY);
    for (String command : List.of("status", "node drain node-0", "get bank/a")) {
      assertThat(CommandRunner.runCommand(4, command + formatConnectionOptions("shop")))
          .contains("principal 'shop' has no");
    }
  }

  private static byte[] encodeKey(String key) {
    return key.getBytes(StandardCharsets.UTF_8);
  }

  private static Result runOperation(TenureClient client, Operation operation) {
    Result result = OperationClient.of(client).submitOperation(operation, null).join();
    if (result instanceof Result.Failure) {
      throw Errors.toException(result);
    }
    return result;
  }

  private static String formatConnectionOptions(String principal) {
    return " --endpoints %s --ca-file %s --certificate-file %s"
        .formatted(
            cluster.processes.getEndpoints(),
            cluster.security.getCaFile(),
            cluster.security.getCertificateFile(principal));
  }

  private static List<String> readKeys(TenureClient client, FeedOptions options) {
    List<String> keys = new ArrayList<>();
    try (FeedReader reader = client.openFeed(options.untilCaughtUp())) {
      reader.forEach(batch -> batch.changes().forEach(change -> keys.add(change.key())));
    }
    return keys;
  }
}

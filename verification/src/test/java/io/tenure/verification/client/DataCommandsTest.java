package io.tenure.verification.client;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.runtime.Address;
import io.tenure.verification.ClusterExtension;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the key, lock and lease commands as processes. */
@Timeout(120)
class DataCommandsTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(3, 16, Map.of(), /* secure= */ false);

  private final TenureClient client = TenureClient.connect(CLUSTER.getCluster().getEndpoints());
  private final CommandProcesses commands =
      new CommandProcesses(CLUSTER.getCluster().getEndpoints());

  @AfterEach
  void stopProcesses() {
    commands.close();
    client.close();
  }

  @Test
  void preservesBinaryValues() throws Exception {
    byte[] value = {0, (byte) 0xFF, 'a', '\n'};
    Process put = commands.startCommand("put binary -");
    try (var input = put.getOutputStream()) {
      input.write(value);
    }
    assertThat(put.waitFor()).isZero();
    assertThat(commands.startCommand("get binary").getInputStream().readAllBytes())
        .isEqualTo(value);
    assertThat(runJson("get binary").get("value_base64").binaryValue()).isEqualTo(value);
    assertThat(commands.runCommand(0, "scan bin")).isEqualTo("binary\t\\x00\\xffa\\n");
  }

  @Test
  void reportsFailuresByExitCode() throws Exception {
    client.put("existing", "a");
    assertThat(commands.runCommand(1, "get missing")).isEqualTo("error: key 'missing' not found");
    assertThat(commands.runCommand(1, "put existing b --if-absent")).contains("existing");
    assertThat(commands.runCommand(2, "lock acquire short --ttl 10ms"))
        .contains("ttl", "10", "1000");
    assertThat(commands.runCommand(2, "put existing b --token 3")).contains("--lock");
  }

  @Test
  void reportsFailedOutputUnlessItsReaderHasExited() throws Exception {
    client.put("piped", "a");
    Process piped = commands.createCommand("scan piped").start();
    piped.getInputStream().close();
    assertThat(piped.getErrorStream()).isEmpty();
    assertThat(piped.waitFor()).isEqualTo(141);

    Process full =
        commands.createCommand("scan piped").redirectOutput(new File("/dev/full")).start();
    assertThat(full.getErrorStream()).hasContent("error: cannot write to standard output");
    assertThat(full.waitFor()).isEqualTo(3);
  }

  @Test
  void namesTheCauseOfAWrongEndpoint() {
    Address httpAddress = CLUSTER.getCluster().getLayout().listHttpAddresses().getFirst();
    assertThatThrownBy(() -> TenureClient.connect(httpAddress.toString()))
        .hasMessageContaining("this is an HTTP port");
    assertThatThrownBy(() -> TenureClient.connect("http://" + httpAddress))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("is not HOST:PORT");
  }

  @Test
  void describesCommandsThatTheFirstArgumentDoesNotName() throws Exception {
    assertThat(commands.runCommand(0, "help put")).contains("Usage: tenure put", "--if-absent");
    assertThat(commands.runCommand(2, "--json get a")).contains("Options follow the command");
    assertThat(commands.runCommand(2, "scna a")).contains("Did you mean: tenure scan");
  }

  @Test
  void fencesWritesWithTheTokenOfAnEarlierCommand() throws Exception {
    JsonNode grant = runJson("lock acquire {job}/lock --ttl 2m --holder script");
    String token = grant.get("token").asText();
    String fence = " --lock {job}/lock --token " + token;
    assertThat(runJson("lock show {job}/lock").get("holder").asText()).isEqualTo("script");
    commands.runCommand(1, "lock acquire {job}/lock");
    String version =
        commands.runCommand(
            0,
            "txn --if-version {job}/a 0 --put {job}/a -1 --put {job}/b é --release"
                + fence
                + " --secret "
                + grant.get("release_secret").asText());
    assertThat(runJson("get {job}/b").toString())
        .isEqualTo("{\"key\":\"{job}/b\",\"value\":\"é\",\"version\":" + version + "}");
    commands.runCommand(1, "delete {job}/a" + fence);
    commands.runCommand(1, "lock release {job}/lock --token " + token);
    assertThat(client.get("{job}/a").orElseThrow().valueAsString()).isEqualTo("-1");
  }

  @Test
  void readsAndComparesValuesInTransaction() throws Exception {
    client.put("{order}/state", "new");
    client.put("{order}/binary", new byte[] {(byte) 0xFF});
    String command =
        "txn --if-value {order}/state new --put {order}/state done --get {order}/state --get"
            + " {order}/none --get {order}/binary";
    JsonNode result = runJson(command);
    assertThat(result.get("values").toString())
        .isEqualTo("{\"{order}/state\":\"new\",\"{order}/none\":null}");
    assertThat(result.get("values_base64").get("{order}/binary").asText()).isEqualTo("/w==");
    assertThat(commands.runCommand(1, command + " --json"))
        .contains("\"key\":\"{order}/state\"", "'done'");
    assertThat(commands.runCommand(0, "txn --get {order}/state"))
        .isEqualTo("0\n{order}/state\tdone");
  }

  @Test
  void movesKeyBetweenPartitions() throws Exception {
    assertThat(client.getPartition("{c}/order")).isNotEqualTo(client.getPartition("{d}/order"));
    client.put("{c}/order", "new");
    String move = "txn --if-value {c}/order new --delete {c}/order --put {d}/order new";

    JsonNode result = runJson(move);

    assertThat(result.get("version").asLong()).isZero();
    assertThat(commands.runCommand(1, move)).contains("{c}/order");
    assertThat(commands.runCommand(0, "txn --get {c}/order --get {d}/order"))
        .isEqualTo("0\n{d}/order\tnew");
    JsonNode change = runJson("feed --from earliest --prefix {d}/order --limit 1");
    assertThat(change.get("transaction_id")).isNotNull().isEqualTo(result.get("transaction_id"));
    assertThat(change.get("transaction_partitions")).hasSize(2);
    assertThat(commands.runCommand(2, move + " --acquire {c}/lock")).contains("{hash tag}");
  }

  @Test
  void appliesBoundsToPrecedingIncrement() throws Exception {
    assertThat(commands.runCommand(0, "increment {stock}/a 5 --max 5")).isEqualTo("5");
    assertThat(commands.runCommand(1, "increment {stock}/a -8 --min 0")).contains("at least 0");
    String command =
        "txn --increment {stock}/b -3 --increment {stock}/a -3 --min 0 --increment {stock}/c 1"
            + " --min -1 --max 9";
    assertThat(runJson(command).get("counters").get("{stock}/a").asLong()).isEqualTo(2);
    assertThat(commands.runCommand(1, command)).contains("{stock}/a");
    assertThat(client.get("{stock}/b").orElseThrow().valueAsString()).isEqualTo("-3");
    assertThat(commands.runCommand(2, "txn --min 0 --increment {stock}/a -3")).contains("--min 0");
  }

  @Test
  void movesJobWhoseWorkersHaveExited() throws Exception {
    client.put("{mail}/queue/2", "bad");
    commands.runCommand(0, "put {mail}/queue/3 later --delay 1h");
    String claim =
        "claim {mail}/queue/ --ttl 1s --wait 30s --max-attempts 2 --dead-letter {mail}/dead/";
    assertThat(runJson(claim).get("attempt").asLong()).isOne();
    assertThat(runJson(claim).get("attempt").asLong()).isEqualTo(2);
    waitUntil(() -> client.getLockInfo("{mail}/queue/2").isEmpty());
    commands.runCommand(0, "txn --delay {mail}/queue/3 3s");
    assertThat(runJson(claim).get("value").asText()).isEqualTo("later");
    assertThat(commands.runCommand(0, "scan {mail}/"))
        .isEqualTo("{mail}/dead/2\tbad\n{mail}/queue/3\tlater");
    assertThat(commands.runCommand(2, "claim {mail}/queue/ --max-attempts 2"))
        .contains("--dead-letter");
  }

  @Test
  void fencesWritesByLockOfAnotherPartition() throws Exception {
    assertThat(client.getPartition("{order}")).isNotEqualTo(client.getPartition("{job}"));
    String token =
        runJson("lock acquire {job}/remote --ttl 2m --secret none").get("token").asText();
    String fence = " --lock {job}/remote --token " + token;
    commands.runCommand(0, "txn --put {order}/a 1 --put {order}/b 1" + fence);
    commands.runCommand(0, "put {order}/a 2" + fence);
    commands.runCommand(0, "delete {order}/b" + fence);
    commands.runCommand(2, "txn --put {order}/a 3 --release" + fence);
    commands.runCommand(0, "lock release {job}/remote --token " + token);
    commands.runCommand(1, "txn --put {order}/a 4" + fence);
    assertThat(client.get("{order}/a").orElseThrow().valueAsString()).isEqualTo("2");
  }

  @Test
  void saysWhetherAReleaseFreedTheLock() throws Exception {
    JsonNode grant = runJson("lock acquire unrenewed --ttl 2m");
    String release = "lock release unrenewed --token " + grant.get("token");
    assertThat(commands.runCommand(0, release)).startsWith("revoked");
    assertThat(
            commands.runCommand(0, release + " --secret " + grant.get("release_secret").asText()))
        .isEqualTo("released");

    long renewedToken =
        client.acquireLock("working", LockOptions.ttl(Duration.ofMinutes(10))).fencingToken();
    assertThat(commands.runCommand(0, "lock release working --token " + renewedToken))
        .startsWith("revoked");
    assertThat(runJson("lock release working --token " + renewedToken).toString())
        .contains("\"released\":false", "\"revoked\":true");
    assertThat(commands.runCommand(0, "txn --release --lock working --token " + renewedToken))
        .contains("revoked");
    assertThat(client.checkToken("working", renewedToken)).isTrue();
  }

  @Test
  void managesALeaseAcrossCommands() throws Exception {
    String leaseId = commands.runCommand(0, "lease grant {host} --ttl 2m");
    commands.runCommand(0, "put {host}/address a --lease " + leaseId);
    commands.runCommand(0, "lease renew " + leaseId);
    commands.runCommand(0, "lease revoke " + leaseId);
    commands.runCommand(1, "lease renew " + leaseId);
    assertThat(commands.runCommand(0, "lease show " + leaseId))
        .contains("revoked: true", "keys: {host}/address");
  }

  @Test
  void renewsTheLeasesOfSeveralLocksDespiteAnEndedOne() throws Exception {
    String first = runJson("lock acquire {group-1} --ttl 2m").get("lease").asText();
    String second = runJson("lock acquire {group-2} --ttl 2m").get("lease").asText();
    String renewal = "lease renew --json %s %s %s".formatted(first, second, first);
    String format = "{\"lease\":\"%s\",\"renewed\":true}";
    assertThat(commands.runCommand(0, renewal).lines())
        .containsExactly(format.formatted(first), format.formatted(second));

    commands.runCommand(0, "lease revoke " + first);
    assertThat(commands.runCommand(1, renewal))
        .contains(format.formatted(second))
        .doesNotContain(format.formatted(first));
  }

  @Test
  void runsACommandWithItsTokenAndThenReleasesTheLock() throws Exception {
    Process run =
        commands.startCommand(
            "lock run renewed --ttl 3s -- sh -c", "echo $TENURE_FENCING_TOKEN; read line; exit 7");
    long token = Long.parseLong(run.inputReader(StandardCharsets.UTF_8).readLine());
    assertThat(
            client.tryAcquireLock(
                "renewed", LockOptions.defaults().waitUpTo(Duration.ofSeconds(4))))
        .isEmpty();
    assertThat(client.checkToken("renewed", token)).isTrue();
    run.getOutputStream().close();
    assertThat(run.waitFor()).isEqualTo(7);
    assertThat(client.getLockInfo("renewed")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TERM", "KILL", "STOP"})
  void endsDescendantsBeforeTheNextGrantWhenSignalled(String signal, @TempDir Path directory)
      throws Exception {
    Path output = directory.resolve("output");
    // The writer is an orphan that ignores SIGTERM. It ends by itself when the directory is
    // deleted.
    Process run =
        commands.startCommand(
            "lock run " + signal + " --ttl 3s -- sh -c",
            "(trap '' TERM; while echo >>\"$0\"; do sleep 0.01; done &); sleep 60",
            output.toString());
    waitUntil(() -> Files.exists(output));
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + run.pid()).start().waitFor())
        .isZero();

    client.acquireLock(signal, LockOptions.defaults().waitUpTo(Duration.ofSeconds(30)));
    long sizeAtGrant = Files.size(output);
    Thread.sleep(300);
    assertThat(output).hasSize(sizeAtGrant);
  }

  @Test
  void claimsAndFinishesJob() throws Exception {
    client.put("{cli}/q/1", "drill");
    JsonNode claim = runJson("claim {cli}/q/ --ttl 10m");
    assertThat(claim.get("value").asText()).isEqualTo("drill");
    commands.runCommand(1, "claim {cli}/q/");

    JsonNode result =
        runJson(
            "txn --delete {cli}/q/1 --increment {cli}/n 5 --acquire {cli}/next --ttl 10m --release"
                + " --lock {cli}/q/1 --token "
                + claim.get("token")
                + " --secret "
                + claim.get("release_secret").asText());

    assertThat(result.get("released").asBoolean()).isTrue();
    assertThat(client.checkToken("{cli}/next", result.get("token").asLong())).isTrue();
    assertThat(commands.runCommand(0, "increment {cli}/n -7")).isEqualTo("-2");
    client.put("{cli}/z", "last");
    assertThat(commands.runCommand(0, "scan {cli}/ --reverse --end-before {cli}/n"))
        .isEqualTo("{cli}/z\tlast");
    assertThat(commands.runCommand(0, "delete --prefix {cli}/")).isEqualTo("2");
  }

  private JsonNode runJson(String arguments) throws Exception {
    return new ObjectMapper().readTree(commands.runCommand(0, arguments + " --json"));
  }
}

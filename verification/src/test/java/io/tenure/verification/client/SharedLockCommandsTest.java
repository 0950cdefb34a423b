package io.tenure.verification.client;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.client.LockInfo;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.verification.ClusterExtension;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The commands for shared locks, permits and lock sets, as processes. */
@Timeout(180)
class SharedLockCommandsTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(3, 16, Map.of(), /* secure= */ false);

  private static final String SECRET = " --secret 0123456789abcdef";

  private final TenureClient client = TenureClient.connect(CLUSTER.getCluster().getEndpoints());
  private final CommandProcesses commands =
      new CommandProcesses(CLUSTER.getCluster().getEndpoints());

  @AfterEach
  void stopProcesses() {
    commands.close();
    client.close();
  }

  @Test
  void listsFencesAndReleasesEachPermit() throws Exception {
    String acquire = "lock acquire furnace --ttl 10m --permits 2" + SECRET;
    String first = commands.runCommand(0, acquire);
    String second = commands.runCommand(0, acquire);
    assertThat(commands.runCommand(1, acquire)).contains("permits in use: 2 of 2");
    assertThat(commands.runCommand(1, "lock acquire furnace --shared")).contains("with 2 permits");
    assertThat(runJson("lock list furnace"))
        .map(line -> line.get("token").asText())
        .containsExactly(first, second);
    assertThat(runJson("lock show furnace").getFirst().get("holders").findValuesAsText("token"))
        .containsExactly(first, second);

    assertThat(commands.runCommand(0, "lock release furnace --token " + second))
        .startsWith("revoked");
    assertThat(commands.runCommand(0, "lock release furnace --token " + second + SECRET))
        .isEqualTo("released");
    commands.runCommand(1, "put batch late --lock furnace --token " + second);
    commands.runCommand(0, "put batch hot --lock furnace --token " + first);
    assertThat(runJson("feed --from earliest --prefix furnace --until-caught-up"))
        .map(
            line -> line.get("kind").asText() + " " + line.get("token") + " " + line.get("permits"))
        .containsExactly(
            "shared_lock_grant " + first + " 2",
            "shared_lock_grant " + second + " 2",
            "shared_lock_release " + second + " 2");
  }

  @Test
  void acquiresAllLocksOrNone() throws Exception {
    List<JsonNode> grants =
        runJson("lock acquire set/tool set/machine set/{a}1 set/{a}2 --ttl 10m" + SECRET);
    assertThat(grants)
        .map(line -> line.get("lock").asText())
        .containsExactly("set/tool", "set/machine", "set/{a}1", "set/{a}2");
    commands.runCommand(0, "lock release set/{a}1 --token " + grants.get(2).get("token") + SECRET);
    commands.runCommand(
        1, "lock acquire set/{a}1 set/x set/y set/z set/tool --ttl 10m --wait 100ms");
    assertThat(client.listLocks("set/"))
        .map(LockInfo::name)
        .containsExactly("set/machine", "set/tool", "set/{a}2");
    assertThat(commands.runCommand(2, "lock acquire twice twice")).contains("more than once");
  }

  @Test
  void releasesAWaitingSetWhenItIsTerminated() throws Exception {
    client.acquireLock("{stop}/b");
    Process waiter = commands.startCommand("lock acquire {stop}/a {stop}/b --ttl 1h --wait 1h");
    waitUntil(() -> client.getLockInfo("{stop}/b").orElseThrow().waiterCount() == 1);
    assertThat(client.getLockInfo("{stop}/a")).isPresent();
    waiter.destroy();
    waiter.waitFor();
    assertThat(client.listLocks("{stop}/"))
        .map(LockInfo::name, LockInfo::waiterCount)
        .containsExactly(tuple("{stop}/b", 0));
  }

  @Test
  void runsACommandUnderASetOfSharedLocks() throws Exception {
    String script = "echo $TENURE_FENCING_TOKEN $TENURE_FENCING_TOKEN_2";
    long token = client.acquireLock("run/b", LockOptions.defaults().shared()).fencingToken();
    String[] tokens =
        commands
            .runCommand(0, "lock run run/a --with run/b --shared -- sh -c", script)
            .split(" ", -1);
    assertThat(Long.parseLong(tokens[1])).isGreaterThan(token);
    assertThat(client.listLocks("run/"))
        .flatMap(LockInfo::grants)
        .map(LockInfo.Grant::fencingToken)
        .containsExactly(token);
  }

  private List<JsonNode> runJson(String arguments) throws Exception {
    return new ObjectMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(commands.runCommand(0, arguments + " --json"))
        .readAll();
  }
}

package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.TenureCommand;
import io.tenure.testing.CommandResult;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class HttpRemovalTest {
  @RegisterExtension static final HttpCluster CLUSTER = new HttpCluster(4, 1, 4);

  @Test
  void answersAcceptedLockWaitWhenItsNodeIsRemoved() throws Exception {
    ApiClient remaining = CLUSTER.getNode(0);
    runCommand("node drain node-3 --wait 2m");
    remaining.expectSuccess("POST", "/v1/locks/contended", "{'ttl_ms': 600000}");
    byte[] body = "{\"wait_ms\": 100000}".getBytes(StandardCharsets.UTF_8);
    CompletableFuture<Integer> waitStatus =
        CompletableFuture.supplyAsync(
            () -> CLUSTER.getNode(3).sendBytes("POST", "/v1/locks/contended", body).statusCode(),
            Thread::startVirtualThread);
    waitUntil(() -> remaining.getJson("/v1/locks/contended").get("waiters").asInt() == 1);

    runCommand("node remove node-3");

    assertThat(waitStatus.get()).isEqualTo(503);
    waitUntil(() -> !CLUSTER.getProcess(3).isAlive());
  }

  private static void runCommand(String commandLine) {
    String endpoints = " --endpoints=" + CLUSTER.getCluster().getEndpoints();
    CommandResult.executeCommand(
            TenureCommand.createCommandLine(), (commandLine + endpoints).split(" "))
        .requireExitCode(0);
  }
}

package io.tenure.http;

import static io.tenure.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.gateway.GatewayProcess;
import io.tenure.http.ScriptedNode.Attempt;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.runtime.Address;
import io.tenure.server.process.PortReservation;
import io.tenure.server.process.SecurityConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A gateway's HTTP port while requests to a node stay unanswered, or an endpoint is gone. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpOutageTest {
  private static final Result EMPTY_PAGE = new Result.LockPage(List.of(), false, 1);
  private static final long WAITER_LEASE_ID =
      LeaseIds.createLeaseId(
          Slots.getPartition("name".getBytes(UTF_8), ScriptedNode.PARTITION_COUNT), 1);

  private final List<Socket> callers = new ArrayList<>();
  private PortReservation ports;
  private ScriptedNode node;
  private Runnable closeEndpoint;
  private GatewayProcess gateway;
  private Address httpAddress;

  @BeforeEach
  void startGateway() throws Exception {
    ports = PortReservation.reservePorts(0, 1, 2, 3, 4);
    node = new ScriptedNode(ports.getAddress(0));
    closeEndpoint = node.listen(ports.getAddress(1));
    gateway =
        GatewayProcess.start(
            ports.getAddress(2),
            List.of(ports.getAddress(1)),
            SecurityConfig.LOOPBACK_ONLY,
            () -> {});
    gateway.getClusterId().get();
    httpAddress = ports.getAddress(3);
    HttpService.serveGateway(new HttpConfig(httpAddress, List.of()), gateway, ports.getAddress(2));
  }

  @AfterEach
  void stopGateway() throws Exception {
    for (Socket caller : callers) {
      caller.close();
    }
    gateway.abort();
    node.close();
    ports.close();
  }

  @Test
  void servesTheFirstCallWithoutItsConfiguredEndpoint() throws Exception {
    closeEndpoint.run();
    Socket caller = sendListing("a");
    node.sendResult(node.takeAttempt(), EMPTY_PAGE);
    assertThat(readStatusLine(caller)).contains("200");
  }

  @Test
  void servesACallAfterAllNodesWereReplacedSinceTheLast() throws Exception {
    Socket earlierCaller = sendListing("a");
    node.sendResult(node.takeAttempt(), EMPTY_PAGE);
    assertThat(readStatusLine(earlierCaller)).contains("200");

    node.close();
    node = new ScriptedNode(ports.getAddress(4), 1);
    closeEndpoint = node.listen(ports.getAddress(1));
    waitUntil(() -> gateway.listNodeAddresses().contains(ports.getAddress(4)));
    closeEndpoint.run();

    Socket caller = sendListing("a");
    node.sendResult(node.takeAttempt(), EMPTY_PAGE);
    assertThat(readStatusLine(caller)).contains("200");
  }

  @Test
  void renewsAWaitersLeaseDuringAnUnansweredPoll() throws Exception {
    sendRequest("POST /v1/locks/name", "", "{\"ttl_ms\": 1000, \"wait_ms\": 600000}");
    Attempt acquisition = node.takeAttempt();
    long leaseId = LeaseIds.createLeaseId(acquisition.request().partition(), 1);
    node.sendResult(acquisition, new Result.Queued(leaseId, 1, 1000));
    Attempt poll = node.takeAttempt();
    while (!(poll.request().operation() instanceof Operation.AwaitGrant)) {
      poll = node.takeAttempt();
    }

    for (int renewalCount = 0; renewalCount < 2; ) {
      Attempt attempt = node.takeAttempt();
      if (attempt.request().operation() instanceof Operation.RenewLease) {
        renewalCount++;
      } else {
        assertThat(attempt.request().sequence())
            .as("the poll's sequence")
            .isEqualTo(poll.request().sequence());
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_AUTHORIZED", "NOT_AUTHENTICATED"})
  void releasesAGrantWhoseRenewalIsRefused(ErrorCode code) throws Exception {
    Socket caller = startLockWait();
    node.sendResult(
        takeAttempt(Operation.AwaitGrant.class),
        new Result.LockGranted(5, WAITER_LEASE_ID, 600_000));
    Attempt renewal = takeAttempt(Operation.RenewLease.class);
    node.sendResult(renewal, new Result.Failure(code, "refused"));
    Attempt release = takeAttempt(Mutation.Release.class);
    node.sendResult(release, new Result.Failure(code, "refused"));

    assertThat(new String(caller.getInputStream().readAllBytes(), UTF_8))
        .contains("outcome_unknown", "\"lease\":\"" + WAITER_LEASE_ID + "\"", "\"release_secret\"");
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_AUTHORIZED", "NOT_AUTHENTICATED"})
  void reportsAnUnknownOutcomeForARefusedPollOfAQueuedLease(ErrorCode code) throws Exception {
    Socket caller = startLockWait();
    node.sendResult(takeAttempt(Operation.AwaitGrant.class), new Result.Failure(code, "refused"));
    assertThat(readStatusLine(caller)).contains("504");
  }

  /** The request no longer renews 3 s after its wait, and the poll's time left is an estimate. */
  @ParameterizedTest
  @CsvSource({"300000, 264000", "0, 0"})
  void statesOnlyTheAcquisitionsValidityForAGrantThatItCouldNotRenew(
      int remainingMillis, int expectedValidMillis) throws Exception {
    Socket caller =
        sendRequest(
            "POST /v1/locks/name",
            "Connection: close\r\n",
            "{\"ttl_ms\": 600000, \"wait_ms\": 1000, \"keep_queued\": true}");
    node.sendResult(node.takeAttempt(), new Result.Queued(WAITER_LEASE_ID, 1, remainingMillis));
    Attempt poll = takeAttempt(Operation.AwaitGrant.class);
    Thread.sleep(4_100);
    node.sendResult(poll, new Result.LockGranted(5, WAITER_LEASE_ID, 600_000));

    assertThat(new String(caller.getInputStream().readAllBytes(), UTF_8))
        .contains("\"valid_for_ms\":" + expectedValidMillis + ",");
  }

  /** Another copy of the request may have claimed the key while the first poll's reply was late. */
  @Test
  void creditsAKeyedClaimOnlyUpToItsLastEmptyPoll() throws Exception {
    long startNanos = System.nanoTime();
    Socket caller =
        sendRequest(
            "POST /v1/claims",
            "Idempotency-Key: a\r\nTenure-First-Attempt-Ms: 0\r\nConnection: close\r\n",
            "{\"prefix\": \"{jobs}/\", \"wait_ms\": 600000}");
    Attempt emptyPoll = node.takeAttempt();
    long maxCreditMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis() + 1;
    Thread.sleep(maxCreditMillis + 100);
    node.sendResult(emptyPoll, new Result.Written(0, 0));
    ScanRow row = new ScanRow("{jobs}/1".getBytes(UTF_8), new byte[0], 1, LeaseIds.NONE, 0);
    node.sendResult(
        node.takeAttempt(), new Result.Claimed(row, new Result.LockGranted(5, 32_768, 1_000), 1));

    String response = new String(caller.getInputStream().readAllBytes(), UTF_8);
    assertThat(Long.parseLong(response.replaceAll("(?s).*\"valid_for_ms\":(\\d+).*", "$1")))
        .isBetween(880L, Limits.discountSlew(1_000 + maxCreditMillis));
  }

  private Attempt takeAttempt(Class<?> operationType) throws InterruptedException {
    Attempt attempt = node.takeAttempt();
    while (!operationType.isInstance(attempt.request().operation())) {
      attempt = node.takeAttempt();
    }
    return attempt;
  }

  private Socket startLockWait() throws Exception {
    Socket caller =
        sendRequest(
            "POST /v1/locks/name",
            "Connection: close\r\n",
            "{\"ttl_ms\": 600000, \"wait_ms\": 600000}");
    node.sendResult(node.takeAttempt(), new Result.Queued(WAITER_LEASE_ID, 1, 600_000));
    return caller;
  }

  @Test
  void dropsThePollOfAKeyedClaimAtTheDisconnection() throws Exception {
    Socket caller =
        sendRequest(
            "POST /v1/claims",
            "Idempotency-Key: a\r\nTenure-First-Attempt-Ms: 0\r\n",
            "{\"prefix\": \"{jobs}/\", \"wait_ms\": 600000}");
    Attempt poll = node.takeAttempt();
    assertThat(poll.channelClosure()).isNotDone();
    caller.close();
    // The call's timeout of over 10 s would also close the channel.
    assertThat(poll.channelClosure()).succeedsWithin(Duration.ofSeconds(9));
  }

  @Test
  void endsThePollOfAClaimWithoutIdempotencyKeyAtTheDisconnection() throws Exception {
    Socket caller =
        sendRequest("POST /v1/claims", "", "{\"prefix\": \"{jobs}/\", \"wait_ms\": 600000}");
    Operation.ClaimNext poll = (Operation.ClaimNext) node.takeAttempt().request().operation();
    caller.close();
    assertThat(node.takeAttempt().request().operation())
        .isInstanceOfSatisfying(
            Operation.CancelWait.class,
            cancel -> assertThat(cancel.secret()).isEqualTo(poll.secret()));
  }

  /** After a restart of all replicas, the primary states no time left for a repeated claim. */
  @Test
  void namesTheLeaseOfAClaimThatIsNotRepeated() throws Exception {
    Socket caller =
        sendRequest(
            "POST /v1/claims",
            "Idempotency-Key: a\r\nTenure-First-Attempt-Ms: 0\r\nConnection: close\r\n",
            "{\"prefix\": \"{jobs}/\"}");
    ScanRow row = new ScanRow("{jobs}/1".getBytes(UTF_8), new byte[0], 1, LeaseIds.NONE, 0);
    node.sendResult(
        node.takeAttempt(), new Result.Claimed(row, new Result.LockGranted(5, 32_768, 0), 1));

    assertThat(new String(caller.getInputStream().readAllBytes(), UTF_8))
        .contains("stale_token", "\"lease\":\"32768\"", "\"release_secret\"")
        .doesNotContain("\"token\"");
  }

  @Test
  void listsOnePartitionWhileListingsOfAnotherAreUnanswered() throws Exception {
    List<Attempt> unanswered = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      sendListing("a");
      unanswered.add(node.takeAttempt());
    }
    Socket caller = sendListing("b");
    node.sendResult(node.takeAttempt(), EMPTY_PAGE);
    assertThat(readStatusLine(caller)).contains("200");

    // A listing that had to time out for another to start has status 503.
    unanswered.forEach(attempt -> node.sendResult(attempt, EMPTY_PAGE));
    for (Socket earlierCaller : callers.subList(0, unanswered.size())) {
      assertThat(readStatusLine(earlierCaller)).contains("200");
    }
  }

  /** The read of the id's base stands in for its write, which needs a node that serves the feed. */
  @Test
  void endsAResumedStreamWithoutAnErrorStatusOnAFullDisk() throws Exception {
    Socket caller =
        sendRequest(
            "GET /v1/feed?short_ids=reader", "Last-Event-ID: " + new UUID(1, 1) + ".1.\r\n", "");
    Thread responder =
        Thread.startVirtualThread(
            () -> {
              try {
                while (true) {
                  node.sendResult(
                      node.takeAttempt(), new Result.Failure(ErrorCode.DISK_FULL, "disk is full"));
                }
              } catch (InterruptedException _) {
                // The caller has its response.
              }
            });
    String statusLine = readStatusLine(caller);
    responder.interrupt();
    assertThat(statusLine).contains("200");
  }

  /** Without this option, HAProxy hides a caller's disconnection from the server. */
  @Test
  void documentsAnHaproxyConfigurationThatForwardsDisconnections() throws IOException {
    assertThat(Files.readString(Path.of("../docs/deployment.md")))
        .containsPattern("listen tenure\n(  .*\n)*  option abortonclose\\b");
  }

  private Socket sendListing(String hashTag) throws IOException {
    return sendRequest("GET /v1/locks?prefix=%7B" + hashTag + "%7D", "", "");
  }

  private Socket sendRequest(String methodAndTarget, String headers, String body)
      throws IOException {
    Socket socket = new Socket(httpAddress.host(), httpAddress.port());
    callers.add(socket);
    socket
        .getOutputStream()
        .write(
            "%s HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\n%sContent-Length: %d\r\n\r\n%s"
                .formatted(methodAndTarget, httpAddress, headers, body.length(), body)
                .getBytes(UTF_8));
    return socket;
  }

  private static String readStatusLine(Socket caller) throws IOException {
    return new BufferedReader(new InputStreamReader(caller.getInputStream(), UTF_8)).readLine();
  }
}

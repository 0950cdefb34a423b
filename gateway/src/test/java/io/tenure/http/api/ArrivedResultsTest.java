package io.tenure.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.http.ScriptedNode;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.HttpServer;
import io.tenure.http.server.Json;
import io.tenure.http.server.Route;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.runtime.Address;
import io.tenure.server.process.PortReservation;
import java.io.IOException;
import java.net.Socket;
import java.util.Collections;
import java.util.List;
import java.util.Scanner;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A large result counts towards the server's budget before its response is encoded. */
@Timeout(30)
class ArrivedResultsTest {
  private static final byte[] KEY = "{jobs}/1".getBytes(UTF_8);
  private static final long LEASE_ID = LeaseIds.createLeaseId(0, 1);
  private static final int BUDGET_BYTES = 64 << 20;

  @Test
  void chargesClaimedValue() throws Exception {
    Operation.ClaimNext claim = new Operation.ClaimNext(KEY, 10_000, "", 0, ReleaseSecret.NONE);
    assertThat(
            fetchStatusLine(
                new Result.Claimed(
                    new ScanRow(KEY, new byte[1 << 20], 1, 0, 0),
                    new Result.LockGranted(1, LEASE_ID, 10_000),
                    1),
                (clients, exchange) ->
                    new ClaimRequest(exchange, clients.getOperationClient(exchange), claim)
                        .claimNext()))
        .contains("504");
  }

  @Test
  void chargesValue() throws Exception {
    checkReadCharged(new Result.Found(new byte[1 << 20], 0, 1 << 20, 1, 1, 0, 0));
  }

  @Test
  void chargesNamesOfLease() throws Exception {
    List<byte[]> names = Collections.nCopies(512, new byte[1024]);
    checkReadCharged(new Result.LeaseStatus(LEASE_ID, 10_000, 10_000, false, "", names, names));
  }

  @Test
  void chargesWaitersOfLock() throws Exception {
    List<LockStatus.Waiter> waiters =
        Collections.nCopies(100, new LockStatus.Waiter("x".repeat(256), LEASE_ID, "", ""));
    LockStatus lock = new LockStatus(KEY, "", 1, LEASE_ID, 10_000, 100, "", "", waiters, List.of());
    checkReadCharged(new Result.LockPage(List.of(lock), false, 1));
  }

  private static void checkReadCharged(Result result) throws Exception {
    assertThat(
            fetchStatusLine(
                result,
                (clients, exchange) ->
                    clients.runOperation(exchange, new Operation.Get(KEY), Result.class)))
        .contains("429");
  }

  /** The handler makes {@code call} twice, and the first result exceeds the budget. */
  private static String fetchStatusLine(Result result, BiConsumer<GatewayClients, Exchange> call)
      throws IOException, InterruptedException {
    try (PortReservation ports = PortReservation.reservePorts(0, 1);
        ScriptedNode node = new ScriptedNode(ports.getAddress(0))) {
      GatewayClients clients = new GatewayClients(() -> List.of(ports.getAddress(0)), null, false);
      Route route =
          Route.create(
              "POST",
              "/calls",
              exchange -> {
                exchange.reserveValue(BUDGET_BYTES);
                call.accept(clients, exchange);
                call.accept(clients, exchange);
                exchange.sendJson(Json.createObject());
              });
      Address address = ports.getAddress(1);
      new HttpServer(
              List.of(route), null, List.of(), () -> 8192, (_, _, _, _) -> {}, System::nanoTime)
          .listen(address);
      try (Socket caller = new Socket(address.host(), address.port())) {
        caller
            .getOutputStream()
            .write(
                "POST /calls HTTP/1.1\r\nHost: 127.0.0.1\r\nIdempotency-Key: key\r\nTenure-First-Attempt-Ms: 0\r\nContent-Type: application/json\r\n\r\n"
                    .getBytes(UTF_8));
        node.sendResult(node.takeAttempt(), result);
        node.sendResult(node.takeAttempt(), result);
        return new Scanner(caller.getInputStream(), UTF_8).nextLine();
      }
    }
  }
}

package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.LeaseOptions;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Parameters;
import io.tenure.http.server.Route;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The routes of leases. */
public final class LeaseApi {
  private static final int MAX_RENEWED_LEASES = 4096;

  private final GatewayClients clients;

  public LeaseApi(GatewayClients clients) {
    this.clients = clients;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create("POST", "/v1/leases", this::grantLease),
        Route.create("POST", "/v1/leases/{lease}/renew", this::renewLease),
        Route.create("POST", "/v1/lease-renewals", this::renewLeases),
        Route.create(
            "POST",
            "/v1/leases/{lease}/revoke",
            exchange -> endLease(exchange, /* byHolder= */ false)),
        Route.create(
            "DELETE", "/v1/leases/{lease}", exchange -> endLease(exchange, /* byHolder= */ true)),
        Route.create("GET", "/v1/leases/{lease}", this::getLease));
  }

  static long getLeaseId(Parameters parameters) {
    return parameters.getLong("lease", 1, Long.MAX_VALUE, LeaseIds.NONE);
  }

  static long getPeriodMillis(Parameters parameters) {
    return parameters.getLong(
        "ttl_ms",
        Limits.MIN_LEASE_MILLIS,
        Limits.MAX_LEASE_MILLIS,
        LeaseOptions.defaults().getTtl().toMillis());
  }

  private void grantLease(Exchange exchange) {
    Parameters body = exchange.parseBody("partition_key", "ttl_ms");
    HoldSecret secret = HoldSecret.createForLease(exchange);
    Operation grant = new Operation.GrantLease(getPeriodMillis(body), secret.value());
    int partition = clients.getClient(exchange).getPartition(body.getText("partition_key"));
    Result result =
        clients
            .getOperationClient(exchange)
            .submitOperation(partition, grant, exchange.findIdempotencyKey())
            .join();
    exchange.sendJson(secret.addToResponse(encodeTimeLeft(exchange.checkInWindow(result))));
  }

  private void renewLease(Exchange exchange) {
    exchange.parseBody();
    // A renewal ignores the idempotency key: repeating it is harmless, but replaying its result
    // would not restart the period.
    Result result =
        clients
            .getOperationClient(exchange)
            .submitOperation(new Operation.RenewLease(parseLeaseId(exchange)), null)
            .join();
    exchange.sendJson(encodeTimeLeft(result));
  }

  private void renewLeases(Exchange exchange) {
    List<String> texts = exchange.parseBody("leases").getTexts("leases");
    Limits.checkRange("number of leases", texts.size(), 1, MAX_RENEWED_LEASES);
    List<Long> leaseIds = texts.stream().map(LeaseApi::parseLeaseId).distinct().toList();
    List<Result> results =
        clients.getOperationClient(exchange).submitRenewals(leaseIds).stream()
            .map(CompletableFuture::join)
            .toList();
    ObjectNode json = Json.createObject();
    ArrayNode renewed = json.putArray("renewed");
    ArrayNode notFound = json.putArray("not_found");
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index).hasCode(ErrorCode.LEASE_NOT_FOUND)) {
        notFound.add(Long.toString(leaseIds.get(index)));
      } else {
        renewed.add(encodeTimeLeft(results.get(index)));
      }
    }
    exchange.sendJson(json);
  }

  private void endLease(Exchange exchange, boolean byHolder) {
    exchange.parseBody();
    Result.Written written =
        clients.runOperation(
            exchange,
            new Operation.RevokeLease(
                parseLeaseId(exchange), byHolder, HoldSecret.readHeader(exchange).value()),
            Result.Written.class);
    exchange.sendJson(ResultJson.putRevoked(Json.createObject(), written));
  }

  private void getLease(Exchange exchange) {
    Result.LeaseStatus lease =
        clients.runOperation(
            exchange, new Operation.ShowLease(parseLeaseId(exchange)), Result.LeaseStatus.class);
    ObjectNode json =
        ResultJson.putLease(Json.createObject(), lease.leaseId())
            .put("ttl_ms", lease.periodMillis())
            .put("time_left_ms", lease.remainingMillis())
            .put("revoked", lease.revoked());
    addNames(json.putArray("keys"), lease.keys());
    addNames(json.putArray("locks"), lease.lockNames());
    exchange.sendJson(json);
  }

  private static void addNames(ArrayNode array, List<byte[]> names) {
    names.forEach(name -> array.add(new String(name, StandardCharsets.UTF_8)));
  }

  private static ObjectNode encodeTimeLeft(Result result) {
    Result.LeaseGranted lease = ResultJson.requireResult(result, Result.LeaseGranted.class);
    return ResultJson.putLease(Json.createObject(), lease.leaseId())
        .put("valid_for_ms", Limits.discountSlew(lease.remainingMillis()));
  }

  private static long parseLeaseId(Exchange exchange) {
    return parseLeaseId(exchange.getPathParameter());
  }

  private static long parseLeaseId(String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(
          "lease id '%.100s' is not a decimal integer".formatted(text), exception);
    }
  }
}

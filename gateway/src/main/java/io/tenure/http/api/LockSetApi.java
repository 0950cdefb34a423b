package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.TenureClient;
import io.tenure.client.UnavailableException;
import io.tenure.client.system.Conversions;
import io.tenure.client.system.LockSets;
import io.tenure.client.system.OperationClient;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Parameters;
import io.tenure.http.server.Route;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import io.tenure.server.process.BootClock;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The routes of lock sets. The client library acquires a set, and its id lists its leases, so that
 * any server can renew or release it.
 */
public final class LockSetApi {
  private static final String UNIQUE_SECRET = "unique_secret";

  private final GatewayClients clients;

  public LockSetApi(GatewayClients clients) {
    this.clients = clients;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create("POST", "/v1/lock-sets", this::acquireSet),
        Route.create("POST", "/v1/lock-sets/{set}/renew", this::renewSet),
        Route.create("DELETE", "/v1/lock-sets/{set}", this::releaseSet),
        Route.create("POST", "/v1/lock-set-cancellations", this::cancelAcquisition));
  }

  private void acquireSet(Exchange exchange) {
    // The response credits the caller with the wait, so this clock must not be slewed (R21).
    long startNanos = BootClock.getNanos();
    Parameters body = exchange.parseBody("locks", "ttl_ms", "wait_ms", "holder", UNIQUE_SECRET);
    if (exchange.findIdempotencyKey() != null) {
      throw new IllegalArgumentException(
          "Idempotency-Key does not apply to a lock set, which is not one write; use"
              + " unique_secret");
    }
    HoldSecret secret = HoldSecret.createForLease(exchange);
    String secretText =
        body.hasField(UNIQUE_SECRET) ? getUniqueSecret(body) : secret.getText(exchange);
    LockOptions options =
        LockOptions.ttl(Duration.ofMillis(LeaseApi.getPeriodMillis(body)))
            .waitUpTo(Duration.ofMillis(body.getLong("wait_ms", 0, LockApi.MAX_WAIT_MILLIS, 0)))
            .holder(body.getText("holder", ""))
            .withoutRenewal()
            .releaseSecret(secretText);
    Map<String, LockMode> modesByName = parseLocks(body);
    if (!options.getWaitTime().isZero()) {
      exchange.beginLongRequest();
    }
    TenureClient client = clients.getClient(exchange);
    LockSet locks =
        acquireUntilInterrupted(
            exchange, client, modesByName, options, body.hasField(UNIQUE_SECRET));
    if (!exchange.checkConnected().join()) {
      locks.close();
    }
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(BootClock.getNanos() - startNanos);
    long timeLeftMillis = locks.timeLeft().toMillis();
    LockSets.discardLocalState(client, locks);
    ObjectNode json =
        toJson(locks)
            .put(
                "valid_for_ms",
                timeLeftMillis == 0 ? 0 : Limits.discountSlew(elapsedMillis) + timeLeftMillis);
    exchange.sendJson(body.hasField(UNIQUE_SECRET) ? json : secret.addToResponse(json));
  }

  private static LockSet acquireUntilInterrupted(
      Exchange exchange,
      TenureClient client,
      Map<String, LockMode> modesByName,
      LockOptions options,
      boolean cancellable) {
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    try {
      // anyOf removes its callbacks from the longer-lived futures once one of the three completes.
      return LockSets.acquireAll(
          client,
          modesByName,
          options,
          cancellable,
          CompletableFuture.anyOf(finished, exchange.getDisconnection(), exchange.getStopRequest())
              .thenApply(
                  _ ->
                      new UnavailableException(
                          "this server is stopping, and the acquisition has ended; send a new"
                              + " request to another")));
    } finally {
      finished.complete(true);
    }
  }

  private void renewSet(Exchange exchange) {
    exchange.parseBody();
    long remainingMillis =
        runOperations(exchange, parseLeaseIds(exchange).map(Operation.RenewLease::new)).stream()
            .mapToLong(
                result ->
                    ResultJson.requireResult(result, Result.LeaseGranted.class).remainingMillis())
            .min()
            .orElseThrow();
    exchange.sendJson(
        Json.createObject()
            .put("set", exchange.getPathParameter())
            .put("valid_for_ms", Limits.discountSlew(remainingMillis)));
  }

  private void releaseSet(Exchange exchange) {
    exchange.parseBody();
    ReleaseSecret secret = HoldSecret.readHeader(exchange).value();
    sendReleases(
        exchange,
        parseLeaseIds(exchange)
            .map(leaseId -> new Operation.RevokeLease(leaseId, /* byHolder= */ true, secret)));
  }

  /** Ends the grants and the wait of an acquisition whose response was lost. */
  private void cancelAcquisition(Exchange exchange) {
    Parameters body = exchange.parseBody("locks", UNIQUE_SECRET);
    ReleaseSecret secret = ReleaseSecret.fromText(getUniqueSecret(body));
    TenureClient client = clients.getClient(exchange);
    sendReleases(
        exchange,
        parseLocks(body).keySet().stream()
            .map(
                name ->
                    new Operation.CancelWait(
                        Conversions.encodeText("lock name", name),
                        LeaseIds.createUnusedId(client.getPartition(name)),
                        /* keepGrant= */ false,
                        /* claimId= */ 0,
                        secret)));
  }

  /** A lease that has ended counts as released, so a repetition needs no idempotency key. */
  private void sendReleases(Exchange exchange, Stream<Operation> releases) {
    ObjectNode json = Json.createObject();
    for (Result result : runOperations(exchange, releases)) {
      if (!result.hasCode(ErrorCode.LEASE_NOT_FOUND)) {
        ResultJson.putRevoked(json, ResultJson.requireResult(result, Result.Written.class));
      }
    }
    exchange.sendJson(json);
  }

  /** Validates all of {@code operations}, runs them in parallel, and waits for every result. */
  private List<Result> runOperations(Exchange exchange, Stream<Operation> operations) {
    OperationClient client = clients.getOperationClient(exchange);
    List<Operation> validated = operations.toList();
    validated.forEach(
        operation -> OperationValidator.validateOperation(operation, client.getPartitionCount()));
    List<CompletableFuture<Result>> calls =
        validated.stream().map(operation -> client.submitOperation(operation, null)).toList();
    return calls.stream().map(CompletableFuture::join).toList();
  }

  private static String getUniqueSecret(Parameters body) {
    String text = body.getText(UNIQUE_SECRET);
    if (ReleaseSecret.parseText(UNIQUE_SECRET, text).equals(ReleaseSecret.NONE)) {
      throw new IllegalArgumentException("unique_secret is 'none'; expected random text");
    }
    return text;
  }

  private static Map<String, LockMode> parseLocks(Parameters body) {
    List<Parameters> locks = body.getObjects("locks");
    Limits.checkRange("number of locks", locks.size(), 1, Limits.MAX_LOCK_SET_SIZE);
    Map<String, LockMode> modesByName = new LinkedHashMap<>();
    for (Parameters lock : locks) {
      lock.checkNames("lock", "shared", "permits", "weight");
      Conversions.addLockMode(modesByName, lock.getText("lock"), LockApi.getMode(lock));
    }
    return modesByName;
  }

  private static ObjectNode toJson(LockSet locks) {
    ObjectNode json =
        Json.createObject()
            .put(
                "set",
                locks.grants().stream()
                    .map(grant -> Long.toString(grant.leaseId()))
                    .distinct()
                    .collect(Collectors.joining("-")));
    ArrayNode grants = json.putArray("locks");
    locks
        .grants()
        .forEach(
            grant ->
                grants.add(
                    ResultJson.createGrant(grant.name(), grant.fencingToken(), grant.leaseId())));
    return json;
  }

  private static Stream<Long> parseLeaseIds(Exchange exchange) {
    String[] fields = exchange.getPathParameter().split("-", -1);
    Limits.checkRange("number of leases in the set id", fields.length, 1, Limits.MAX_LOCK_SET_SIZE);
    try {
      return Arrays.stream(fields).map(Long::valueOf).toList().stream();
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(
          "set id is '%.100s'; expected the set of an acquisition's response"
              .formatted(exchange.getPathParameter()),
          exception);
    }
  }
}

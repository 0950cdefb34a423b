package io.tenure.http.api;

import io.tenure.client.LockMode;
import io.tenure.client.system.Conversions;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Parameters;
import io.tenure.http.server.Route;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The routes of single locks. */
public final class LockApi {
  static final long MAX_WAIT_MILLIS = 3_600_000;

  private final GatewayClients clients;

  public LockApi(GatewayClients clients) {
    this.clients = clients;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create("POST", "/v1/locks/{name}", this::acquireLock),
        Route.create("GET", "/v1/locks/{name}", this::getLock),
        Route.create("DELETE", "/v1/locks/{name}", this::releaseLock, "token"),
        Route.create("POST", "/v1/claims", this::claimNext),
        Route.create("GET", "/v1/grants/{name}", this::checkToken, "token"));
  }

  static long getToken(Parameters parameters) {
    return parameters.getLong("token", 0, Long.MAX_VALUE);
  }

  static Mutation.Acquire createAcquire(
      byte[] name, Parameters fields, boolean queue, ReleaseSecret secret) {
    if (fields.hasField("ttl_ms") && fields.hasField("lease")) {
      throw new IllegalArgumentException("ttl_ms and lease exclude each other");
    }
    return new Mutation.Acquire(
        name,
        LeaseApi.getLeaseId(fields),
        LeaseApi.getPeriodMillis(fields),
        fields.getText("holder", ""),
        queue,
        secret,
        Conversions.toShare(getMode(fields)));
  }

  static LockMode getMode(Parameters fields) {
    return Conversions.toLockMode(
        fields.getBoolean("shared"),
        findPermitCount(fields, "permits"),
        findPermitCount(fields, "weight"));
  }

  private static @Nullable Integer findPermitCount(Parameters fields, String name) {
    return fields.hasField(name) ? (int) fields.getLong(name, 1, Limits.MAX_LOCK_CAPACITY) : null;
  }

  private void claimNext(Exchange exchange) {
    Parameters body =
        exchange.parseBody("prefix", "ttl_ms", "wait_ms", "holder", "max_attempts", "dead_letter");
    HoldSecret secret = HoldSecret.createForLease(exchange);
    Operation.ClaimNext claim =
        new Operation.ClaimNext(
            Conversions.encodeText("prefix", body.getText("prefix")),
            LeaseApi.getPeriodMillis(body),
            body.getText("holder", ""),
            body.getLong("wait_ms", 0, MAX_WAIT_MILLIS, 0),
            secret.value(),
            ClaimRequest.findDeadLetter(body));
    if (claim.isLongPoll()) {
      exchange.beginLongRequest();
    }
    try {
      exchange.sendJson(
          secret.addToResponse(
              new ClaimRequest(exchange, clients.getOperationClient(exchange), claim).claimNext()));
    } catch (ApiException failure) {
      if (failure.getBody().has("lease")) {
        secret.addToResponse(failure.getBody());
      }
      throw failure;
    }
  }

  private void acquireLock(Exchange exchange) {
    Parameters body =
        exchange.parseBody(
            "ttl_ms",
            "wait_ms",
            "holder",
            "lease",
            "keep_queued",
            "wait_id",
            "shared",
            "permits",
            "weight");
    long waitMillis = body.getLong("wait_ms", 0, MAX_WAIT_MILLIS, 0);
    WaitId waitId = body.hasField("wait_id") ? WaitId.parse(body.getText("wait_id")) : null;
    HoldSecret secret;
    if (waitId != null && waitId.generatedSecret() != null) {
      secret = HoldSecret.fromGeneratedText(waitId.generatedSecret());
    } else if (waitId != null || body.hasField("lease")) {
      secret = HoldSecret.readHeader(exchange);
    } else {
      secret = HoldSecret.createForLease(exchange);
    }
    Mutation.Acquire acquire =
        createAcquire(encodeName(exchange), body, waitMillis > 0, secret.value());
    if (waitMillis > 0) {
      exchange.beginLongRequest();
    }
    LockRequest request =
        new LockRequest(
            exchange,
            clients.getOperationClient(exchange),
            acquire,
            secret,
            waitMillis,
            body.getBoolean("keep_queued"));
    try {
      exchange.sendJson(
          secret.addToResponse(
              waitId != null ? request.continueWait(waitId) : request.acquireLock()));
    } catch (ApiException failure) {
      if (acquire.leaseId() != LeaseIds.NONE) {
        // The caller's own lease may hold other locks, so the error must not offer it for deletion.
        failure.getBody().remove("lease");
      } else if (failure.getBody().has("lease")) {
        // Without the secret, the caller could only revoke the lease.
        secret.addToResponse(failure.getBody());
      }
      throw failure;
    }
  }

  private void getLock(Exchange exchange) {
    byte[] name = encodeName(exchange);
    List<LockStatus> locks =
        clients.runOperation(exchange, new Operation.ShowLock(name), Result.LockPage.class).locks();
    if (locks.isEmpty()) {
      throw new ApiException(ApiError.NOT_FOUND, "lock %s is free".formatted(Keys.formatKey(name)));
    }
    exchange.sendJson(LockJson.toJsonWithQueue(Conversions.toLockInfo(locks.getFirst())));
  }

  private void releaseLock(Exchange exchange) {
    exchange.parseBody();
    Result.Written written =
        clients.runOperation(
            exchange,
            new Mutation.Release(
                encodeName(exchange),
                getToken(exchange.getQuery()),
                HoldSecret.readHeader(exchange).value()),
            Result.Written.class);
    exchange.sendJson(ResultJson.putRevoked(Json.createObject(), written));
  }

  private void checkToken(Exchange exchange) {
    Result.LockGranted grant =
        clients.runOperation(
            exchange,
            new Operation.CheckToken(encodeName(exchange), getToken(exchange.getQuery())),
            Result.LockGranted.class);
    exchange.sendJson(
        ResultJson.createGrant(exchange.getPathParameter(), grant.token(), grant.leaseId()));
  }

  private static byte[] encodeName(Exchange exchange) {
    return Conversions.encodeText("lock name", exchange.getPathParameter());
  }
}

package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.Fence;
import io.tenure.client.TransactionResult;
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
import io.tenure.protocol.Slots;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The routes of single keys and of transactions. */
public final class KeyApi {
  private static final String OCTET_STREAM = "application/octet-stream";

  /** A raw value with the whole entry in its headers. Servers that predate it answer with JSON. */
  private static final String RAW_ENTRY = "application/vnd.tenure.entry";

  private final GatewayClients clients;

  public KeyApi(GatewayClients clients) {
    this.clients = clients;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create("GET", "/v1/keys/{key}", this::getKey),
        Route.create(
            "PUT",
            "/v1/keys/{key}",
            this::putKey,
            "if_version",
            "lock",
            "token",
            "ttl_ms",
            "lease",
            "delay_ms"),
        Route.create("DELETE", "/v1/keys/{key}", this::deleteKey, "if_version", "lock", "token"),
        Route.create("POST", "/v1/counters/{key}", this::incrementKey),
        Route.create("POST", "/v1/transactions", this::commitTransaction));
  }

  private void getKey(Exchange exchange) {
    String key = exchange.getPathParameter();
    byte[] keyBytes = Conversions.encodeText("key", key);
    Result result = clients.runOperation(exchange, new Operation.Get(keyBytes), Result.class);
    if (result instanceof Result.NotFound) {
      throw new ApiException(
          ApiError.NOT_FOUND, "key " + Keys.formatKey(keyBytes) + " does not exist");
    }
    Result.Found found = ResultJson.requireResult(result, Result.Found.class);
    String accept = exchange.getHeader("Accept");
    if (accept.startsWith(OCTET_STREAM) || accept.startsWith(RAW_ENTRY)) {
      exchange.sendBytes(
          accept.startsWith(RAW_ENTRY) ? RAW_ENTRY : OCTET_STREAM,
          found.value(),
          Map.of(
              "Tenure-Version", Long.toString(found.version()),
              "Tenure-Time-Left-Ms", Long.toString(found.remainingTtlMillis())));
      return;
    }
    ObjectNode json =
        ResultJson.putEntry(
            Json.createObject(), key, found.value(), found.version(), found.remainingTtlMillis());
    exchange.sendJson(ResultJson.putLease(json, found.leaseId()));
  }

  private void putKey(Exchange exchange) {
    String key = exchange.getPathParameter();
    Mutation.Put put = createPut(key, exchange.getBody(), exchange.getQuery());
    exchange.sendJson(
        Json.createObject()
            .put("key", key)
            .put("version", writeKey(exchange, put.key(), put).index()));
  }

  private void deleteKey(Exchange exchange) {
    exchange.parseBody();
    String key = exchange.getPathParameter();
    byte[] keyBytes = Conversions.encodeWrittenKey(key);
    Result.Written written = writeKey(exchange, keyBytes, new Mutation.Delete(keyBytes));
    boolean existed = written.deletedCount() > 0;
    exchange.sendJson(
        Json.createObject()
            .put("key", key)
            .put("existed", existed)
            .put("version", existed ? written.index() : 0));
  }

  private Result.Written writeKey(Exchange exchange, byte[] key, Mutation mutation) {
    Parameters query = exchange.getQuery();
    List<Condition> conditions =
        query.hasField("if_version")
            ? List.of(
                new Condition.VersionEquals(key, query.getLong("if_version", 0, Long.MAX_VALUE)))
            : List.of();
    Operation write = Conversions.createKeyWrite(mutation, conditions, findFence(query));
    return clients.runOperation(
        exchange,
        hasDelay(query) ? Conversions.addMutation(write, createDelay(key, query)) : write,
        Result.Written.class);
  }

  private static boolean hasDelay(Parameters putFields) {
    return putFields.getLong("delay_ms", 0, Limits.MAX_KEY_TTL_MILLIS, 0) > 0;
  }

  private static Mutation createDelay(byte[] key, Parameters fields) {
    return new Mutation.Delay(key, fields.getLong("delay_ms", 0, Limits.MAX_KEY_TTL_MILLIS));
  }

  private void incrementKey(Exchange exchange) {
    Parameters body = exchange.parseBody("delta", "min", "max", "lock", "token");
    String key = exchange.getPathParameter();
    Mutation increment = createIncrement(key, body);
    Result.Written written =
        clients.runOperation(
            exchange,
            Conversions.createKeyWrite(increment, List.of(), findFence(body)),
            Result.Written.class);
    exchange.sendJson(
        Json.createObject()
            .put("key", key)
            .put("value", written.counters().getFirst())
            .put("version", written.index()));
  }

  private static @Nullable Fence findFence(Parameters fields) {
    return fields.hasField("lock") || fields.hasField("token")
        ? new Fence(fields.getText("lock"), LockApi.getToken(fields))
        : null;
  }

  private static Mutation createIncrement(String key, Parameters fields) {
    return new Mutation.Increment(
        Conversions.encodeWrittenKey(key),
        fields.getLong("delta", Long.MIN_VALUE, Long.MAX_VALUE, 1),
        fields.getLong("min", Long.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE),
        fields.getLong("max", Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE));
  }

  private void commitTransaction(Exchange exchange) {
    Parameters body = exchange.parseBody("conditions", "operations");
    ReleaseSecret secret = HoldSecret.readHeader(exchange).value();
    HoldSecret newSecret = HoldSecret.createForLease(exchange);
    int partitionCount = clients.getClient(exchange).getPartitionCount();
    Operation.Transaction transaction =
        new Operation.Transaction(
                body.getObjects("conditions").stream().map(KeyApi::parseCondition).toList(),
                body.getObjects("operations").stream()
                    .filter(fields -> !fields.hasField("get"))
                    .<Mutation>mapMulti(
                        (fields, mutations) -> {
                          Mutation mutation = parseMutation(fields, secret, newSecret.value());
                          mutations.accept(mutation);
                          if (mutation instanceof Mutation.Put put && hasDelay(fields)) {
                            mutations.accept(createDelay(put.key(), fields));
                          }
                        })
                    .toList(),
                body.getObjects("operations").stream()
                    .filter(fields -> fields.hasField("get"))
                    .map(fields -> encodeField(fields.checkNames("get"), "get"))
                    .toList())
            .allowCrossPartition(partitionCount);
    Result.Written written = clients.runOperation(exchange, transaction, Result.Written.class);
    TransactionResult result =
        Conversions.toTransactionResult(transaction, written, partitionCount);
    ObjectNode json =
        ResultJson.putRevoked(Json.createObject().put("version", result.version()), written);
    result.transactionId().ifPresent(id -> json.put("transaction_id", id));
    if (!result.counters().isEmpty()) {
      result.counters().forEach(json.putObject("counters")::put);
    }
    if (!transaction.readKeys().isEmpty()) {
      putValues(json.putObject("values"), transaction, written);
    }
    for (Mutation mutation : transaction.mutations()) {
      if (mutation instanceof Mutation.Acquire acquire) {
        putGrant(json, acquire, written, partitionCount);
        if (acquire.leaseId() == LeaseIds.NONE) {
          newSecret.addToResponse(json);
        }
      }
    }
    exchange.sendJson(json);
  }

  /** Maps each key that was read to the response of its get, or to null if it was absent. */
  private static void putValues(
      ObjectNode values, Operation.Transaction transaction, Result.Written written) {
    transaction.readKeys().forEach(key -> values.putNull(new String(key, StandardCharsets.UTF_8)));
    for (ScanRow row : written.readRows()) {
      String key = new String(row.key(), StandardCharsets.UTF_8);
      ResultJson.putLease(
          ResultJson.putEntry(
              values.putObject(key), key, row.value(), row.version(), row.remainingTtlMillis()),
          row.leaseId());
    }
  }

  /** A grant that has ended has no token, because R7 may forbid announcing it. */
  private static void putGrant(
      ObjectNode json, Mutation.Acquire acquire, Result.Written written, int partitionCount) {
    if (written.remainingMillis() > 0) {
      json.put("token", written.index());
    }
    if (acquire.leaseId() == LeaseIds.NONE) {
      int partition = Slots.getPartition(acquire.name(), partitionCount);
      ResultJson.putLease(json, acquire.getGrantLeaseId(partition, written.index()))
          .put("valid_for_ms", Limits.discountSlew(written.remainingMillis()));
    }
  }

  private static Condition parseCondition(Parameters fields) {
    if (fields.hasField("lock")) {
      fields.checkNames("lock", "token");
      return new Condition.LockHeld(encodeField(fields, "lock"), LockApi.getToken(fields));
    }
    if (fields.hasField("value") || fields.hasField("value_base64")) {
      fields.checkNames("key", getValueField(fields));
      return new Condition.ValueEquals(encodeField(fields, "key"), parseValue(fields));
    }
    fields.checkNames("key", "version");
    return new Condition.VersionEquals(
        encodeField(fields, "key"), fields.getLong("version", 0, Long.MAX_VALUE));
  }

  private static Mutation parseMutation(
      Parameters fields, ReleaseSecret secret, ReleaseSecret newSecret) {
    if (fields.hasField("put")) {
      fields.checkNames("put", getValueField(fields), "ttl_ms", "lease", "delay_ms");
      return createPut(fields.getText("put"), parseValue(fields), fields);
    }
    if (fields.hasField("delete")) {
      return new Mutation.Delete(
          Conversions.encodeWrittenKey(fields.checkNames("delete").getText("delete")));
    }
    if (fields.hasField("increment")) {
      return createIncrement(
          fields.checkNames("increment", "delta", "min", "max").getText("increment"), fields);
    }
    if (fields.hasField("delay")) {
      return createDelay(
          Conversions.encodeWrittenKey(fields.checkNames("delay", "delay_ms").getText("delay")),
          fields);
    }
    if (fields.hasField("acquire")) {
      fields.checkNames("acquire", "ttl_ms", "lease", "holder", "shared", "permits", "weight");
      return LockApi.createAcquire(
          encodeField(fields, "acquire"),
          fields,
          /* queue= */ false,
          fields.hasField("lease") ? secret : newSecret);
    }
    if (fields.hasField("release")) {
      return new Mutation.Release(
          encodeField(fields.checkNames("release", "token"), "release"),
          LockApi.getToken(fields),
          secret);
    }
    throw new IllegalArgumentException(
        "each element of operations needs the field get, put, delete, increment, delay, acquire or"
            + " release");
  }

  private static Mutation.Put createPut(String key, byte[] value, Parameters options) {
    return new Mutation.Put(
        Conversions.encodeWrittenKey(key),
        value,
        options.getLong("ttl_ms", 1, Limits.MAX_KEY_TTL_MILLIS, 0),
        LeaseApi.getLeaseId(options));
  }

  static String getValueField(Parameters fields) {
    return fields.hasField("value_base64") ? "value_base64" : "value";
  }

  static byte[] parseValue(Parameters fields) {
    return fields.hasField("value_base64")
        ? decodeBase64(fields.getText("value_base64"))
        : encodeField(fields, "value");
  }

  private static byte[] encodeField(Parameters fields, String name) {
    return Conversions.encodeText(name, fields.getText(name));
  }

  private static byte[] decodeBase64(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "value_base64 is not Base64: " + exception.getMessage(), exception);
    }
  }
}

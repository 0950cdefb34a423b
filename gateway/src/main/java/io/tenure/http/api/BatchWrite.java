package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.system.Conversions;
import io.tenure.client.system.OperationClient;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Parameters;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
import io.tenure.protocol.access.Permission;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.Result;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request that puts and deletes many keys, as transactions that each have one partition. The
 * body alone decides those, so each attempt derives the same request ids, and a retry completes a
 * batch that was applied in part.
 */
final class BatchWrite {
  /**
   * The mutations of one transaction, and their indexes in the request.
   *
   * @param ordinal counts the earlier parts of the same partition. The request id depends on no
   *     other partition, so that the primary detects an idempotency key's reuse with another body.
   */
  private record Part(int ordinal, List<Mutation> mutations, List<Integer> indexes) {
    Operation toOperation() {
      return new Operation.Transaction(List.of(), mutations);
    }
  }

  private final Exchange exchange;
  private final OperationClient client;
  private final List<Part> parts = new ArrayList<>();
  private final Map<Integer, Part> lastPartsByPartition = new HashMap<>();
  private final Set<ByteBuffer> keys = new HashSet<>();
  private long byteCount;

  /**
   * Checks every operation, so that an invalid or forbidden one leaves the batch without effect.
   */
  BatchWrite(Exchange exchange, OperationClient client, List<Parameters> operations) {
    this.exchange = exchange;
    this.client = client;
    operations.forEach(this::addOperation);
    Limits.checkRange("the size of keys and values", byteCount, 0, Limits.MAX_TRANSACTION_BYTES);
    for (Part part : parts) {
      OperationValidator.validateOperation(part.toOperation(), client.getPartitionCount());
    }
  }

  private void addOperation(Parameters fields) {
    if (fields.hasField("delete")) {
      byte[] key = Conversions.encodeWrittenKey(fields.checkNames("delete").getText("delete"));
      addMutation(key, new Mutation.Delete(key));
    } else {
      fields.checkNames("put", KeyApi.getValueField(fields));
      byte[] key = Conversions.encodeWrittenKey(fields.getText("put"));
      byte[] value = KeyApi.parseValue(fields);
      byteCount += value.length;
      addMutation(key, new Mutation.Put(key, value, 0, LeaseIds.NONE));
    }
  }

  private void addMutation(byte[] key, Mutation mutation) {
    if (!keys.add(ByteBuffer.wrap(key))) {
      throw new IllegalArgumentException("operations has key " + Keys.formatKey(key) + " twice");
    }
    if (!exchange.getPrincipal().hasPermission(Permission.WRITE, key)) {
      throw new ApiException(
          ApiError.NOT_AUTHORIZED, exchange.getPrincipal().describeDenial(Permission.WRITE, key));
    }
    byteCount += key.length;
    int partition = Slots.getPartition(key, client.getPartitionCount());
    Part part = lastPartsByPartition.get(partition);
    if (part == null || part.mutations.size() == Limits.MAX_TRANSACTION_OPERATIONS) {
      part = new Part(part == null ? 0 : part.ordinal + 1, new ArrayList<>(), new ArrayList<>());
      parts.add(part);
      lastPartsByPartition.put(partition, part);
    }
    part.mutations.add(mutation);
    part.indexes.add(keys.size() - 1);
  }

  int getCallCount() {
    return parts.size();
  }

  /** Blocks until every transaction has ended, and returns the response. */
  ObjectNode commitParts() {
    IdempotencyKey requestKey = exchange.findIdempotencyKey();
    List<CompletableFuture<Result>> calls = new ArrayList<>();
    for (Part part : parts) {
      calls.add(client.submitOperation(part.toOperation(), deriveKey(requestKey, part.ordinal)));
    }
    List<Result> results = calls.stream().map(CompletableFuture::join).toList();
    long[] versions = new long[keys.size()];
    long deletedCount = 0;
    for (int index = 0; index < parts.size(); index++) {
      Result.Written written = requireWritten(results.get(index), results);
      deletedCount += written.deletedCount();
      Part part = parts.get(index);
      for (int offset = 0; offset < part.mutations.size(); offset++) {
        if (part.mutations.get(offset) instanceof Mutation.Put) {
          versions[part.indexes.get(offset)] = written.index();
        }
      }
    }
    ObjectNode json = Json.createObject().put("deleted", deletedCount);
    ArrayNode array = json.putArray("versions");
    for (long version : versions) {
      array.add(version);
    }
    return json;
  }

  private static @Nullable IdempotencyKey deriveKey(@Nullable IdempotencyKey key, int ordinal) {
    return key == null
        ? null
        : new IdempotencyKey(
            key.clientId() + ordinal, key.sequence(), key.deadlineNanos(), key.window());
  }

  /** A refusal describes the request only if no transaction can have taken effect. */
  private Result.Written requireWritten(Result result, List<Result> allResults) {
    try {
      return ResultJson.requireResult(exchange.checkInWindow(result), Result.Written.class);
    } catch (RuntimeException refusal) {
      if (allResults.stream().noneMatch(BatchWrite::mayHaveEffect)) {
        throw refusal;
      }
      throw new ApiException(
          ApiError.OUTCOME_UNKNOWN,
          "the batch may be applied in part; one partition's result: "
              + ApiException.from(refusal).getMessage());
    }
  }

  private static boolean mayHaveEffect(Result result) {
    return result instanceof Result.Written || result.hasCode(ErrorCode.OUTCOME_UNKNOWN);
  }
}

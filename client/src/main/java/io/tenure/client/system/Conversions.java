package io.tenure.client.system;

import io.tenure.client.FeedCursor;
import io.tenure.client.Fence;
import io.tenure.client.LockInfo;
import io.tenure.client.LockMode;
import io.tenure.client.TenureException;
import io.tenure.client.TransactionResult;
import io.tenure.client.internal.call.Results;
import io.tenure.client.internal.feed.CursorDifference;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LockShare;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.CloseReason;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the public API and the protocol, so that every interface does it the same way.
 */
public final class Conversions {
  private Conversions() {}

  /** Encodes {@code text} as UTF-8. An error for an unpaired surrogate names {@code parameter}. */
  public static byte[] encodeText(String parameter, String text) {
    return Operations.encodeText(parameter, text);
  }

  /** Like {@link #encodeText}, and refuses the prefix of Tenure's own keys. */
  public static byte[] encodeWrittenKey(String key) {
    return Operations.encodeWrittenKey(key);
  }

  /** Encodes {@code cursor} relative to {@code base}. Returns null if it is behind that. */
  public static byte @Nullable [] encodeCursorDifference(FeedCursor cursor, FeedCursor base) {
    return CursorDifference.encodeDifference(cursor, base);
  }

  /** The caller bounds the size of {@code difference}, which can expand a thousandfold. */
  public static FeedCursor applyCursorDifference(byte[] difference, FeedCursor base) {
    return CursorDifference.applyDifference(difference, base);
  }

  /** Returns {@code mutation}, in a transaction if it has conditions. A fence is condition 0. */
  public static Operation createKeyWrite(
      Mutation mutation, List<Condition> keyConditions, @Nullable Fence fence) {
    return Operations.createKeyWrite(mutation, keyConditions, fence);
  }

  public static LockShare toShare(LockMode mode) {
    return Operations.toShare(mode);
  }

  /** Adds a lock to a set, and refuses a duplicate. */
  public static void addLockMode(Map<String, LockMode> modesByName, String name, LockMode mode) {
    Operations.addLockMode(modesByName, name, mode);
  }

  /**
   * Returns the mode that the options {@code shared}, {@code permits} and {@code weight} select. An
   * absent number is null.
   */
  public static LockMode toLockMode(
      boolean shared, @Nullable Integer permits, @Nullable Integer weight) {
    if (shared && permits != null) {
      throw new IllegalArgumentException("shared and permits exclude each other");
    }
    if (permits == null && weight != null) {
      throw new IllegalArgumentException("weight %d needs permits".formatted(weight));
    }
    if (permits == null) {
      return shared ? LockMode.SHARED : LockMode.EXCLUSIVE;
    }
    return LockMode.ofPermits(permits, weight == null ? 1 : weight);
  }

  /**
   * Returns a transaction with the conditions and mutations of {@code write}, and {@code mutation}.
   */
  public static Operation addMutation(Operation write, Mutation mutation) {
    return Operations.addMutation(write, mutation);
  }

  public static LockInfo toLockInfo(LockStatus lock) {
    return Results.toLockInfo(lock);
  }

  /** The result has no lock, also if {@code transaction} acquired one. */
  public static TransactionResult toTransactionResult(
      Operation.Transaction transaction, Result.Written written, int partitionCount) {
    return Results.toTransactionResult(transaction, written, partitionCount, null);
  }

  public static ErrorCode toErrorCode(CloseReason reason) {
    return Errors.toErrorCode(reason);
  }

  public static TenureException toException(ErrorCode code, String message) {
    return Errors.toException(code, message);
  }

  /** Returns the exception for a result that is not the success that the caller expected. */
  public static TenureException toException(Result result) {
    return Errors.toException(result);
  }

  /** Returns {@code result} if it has {@code expectedType}, and otherwise throws its exception. */
  public static <R extends Result> R requireResult(Result result, Class<R> expectedType) {
    return Errors.requireResult(result, expectedType);
  }
}

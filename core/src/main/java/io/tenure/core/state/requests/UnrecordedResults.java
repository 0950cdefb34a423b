package io.tenure.core.state.requests;

import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest results of ordered writes that left no record on this node, kept for successors that
 * are already on their way (R22). A successor that finds no entry is sent again, so an eviction
 * costs only a round trip.
 */
public final class UnrecordedResults {
  private static final int MAX_ENTRIES = 4096;

  private record Entry(long primaryEpoch, Result result) {}

  private final LinkedHashMap<RequestId, Entry> entries = new LinkedHashMap<>();

  public void addResult(Request request, Result result) {
    entries.putLast(new RequestId(request), new Entry(request.primaryEpoch(), result));
    if (entries.size() > MAX_ENTRIES) {
      entries.pollFirstEntry();
    }
  }

  /** Returns false if {@link #takePredecessorResult} would return null. */
  public boolean mayHavePredecessorResult(Request request) {
    return entries.containsKey(createPredecessorId(request));
  }

  private static RequestId createPredecessorId(Request request) {
    return new RequestId(request.partition(), request.clientId(), request.predecessorSequence());
  }

  /** Forgets the result of an earlier attempt, because {@code request} is evaluated again. */
  public void removeResult(Request request) {
    entries.remove(new RequestId(request));
  }

  /**
   * Removes and returns the result of the predecessor of {@code request}. A result from another
   * primary epoch does not count, because it may depend on records that were truncated.
   */
  public @Nullable Result takePredecessorResult(Request request) {
    Entry entry = entries.remove(createPredecessorId(request));
    return entry != null && entry.primaryEpoch == request.primaryEpoch() ? entry.result : null;
  }
}

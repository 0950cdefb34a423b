package io.tenure.verification.audit;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** One line of a recording. Times are from the recorder's {@link System#nanoTime}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Call.class),
  @JsonSubTypes.Type(Event.Repetition.class),
  @JsonSubTypes.Type(Event.Listing.class),
  @JsonSubTypes.Type(Event.Hold.class),
  @JsonSubTypes.Type(Event.Delivery.class),
  @JsonSubTypes.Type(Event.Watch.class),
  @JsonSubTypes.Type(Event.ResourceCall.class),
  @JsonSubTypes.Type(Event.Share.class),
  @JsonSubTypes.Type(Event.RefusedSet.class),
  @JsonSubTypes.Type(Event.LostGroup.class),
  @JsonSubTypes.Type(Event.ResourceFeed.class),
  @JsonSubTypes.Type(Event.Failure.class)
})
sealed interface Event {
  long NEVER = Long.MAX_VALUE;

  /** A call with all of its retries. */
  record Call(String api, Request request, Reply reply, long startNanos, long endNanos)
      implements Event {}

  /** An HTTP write that was sent again with its idempotency key after it had a result. */
  record Repetition(Request request, Reply first, Reply second) implements Event {}

  /** The keys with {@code prefix}, and for a snapshot the held locks too. */
  record Listing(Source source, String prefix, List<Row> rows, long startNanos, long endNanos)
      implements Event {
    enum Source {
      SCAN,
      SNAPSHOT,
      FINAL_SCAN
    }
  }

  record Row(String key, long version, String value) {}

  /**
   * A client relied on a grant, or on a key with a TTL or lease, from {@code startNanos} to {@code
   * endNanos}. It must have expired by {@code expiryLimitNanos}.
   */
  record Hold(String key, long version, long startNanos, long endNanos, long expiryLimitNanos)
      implements Event {}

  /**
   * Changes that a reader received.
   *
   * @param isSaved whether the reader saved its cursor after them, or acknowledged them
   */
  record Delivery(String reader, List<FeedEntry> entries, boolean isSaved, long nanos)
      implements Event {
    /** The reader that reads the whole feed once more, after the load. */
    static final String FINAL_READER = "final";

    /** All instances of the named consumer. */
    static final String CONSUMER = "consumer";
  }

  /**
   * A watch with all of its resumptions. It had its first state, {@code rows}, by {@code
   * stateNanos}.
   *
   * @param awaitedFeedSize how many changes of the final feed the watcher waited to pass
   */
  record Watch(
      WatchTarget target,
      List<Row> rows,
      long startNanos,
      long stateNanos,
      int awaitedFeedSize,
      List<FeedEntry> changes)
      implements Event {}

  /** A call of a {@link ResourceWorker}, with all of its retries. */
  record ResourceCall(Request request, Reply reply, long startNanos, long endNanos)
      implements Event {}

  /**
   * A client relied on a grant, by itself or in a set, from {@code startNanos} to {@code endNanos}.
   */
  record Share(String lock, long token, int weight, long startNanos, long endNanos)
      implements Event {
    int countPermits() {
      return weight == Request.EXCLUSIVE ? ResourceWorker.PERMITS : weight;
    }
  }

  /** A lock set was refused, and {@code heldLocks}, which no other call names, were then held. */
  record RefusedSet(List<String> heldLocks) implements Event {}

  /** One period after a member of a lock group was revoked, {@code heldLocks} were still held. */
  record LostGroup(int callbackCount, List<String> heldLocks) implements Event {}

  /** The changes under the prefix of the {@link ResourceWorker}s, as read after the load. */
  record ResourceFeed(List<FeedEntry> entries) implements Event {}

  /** An error that ended a worker, or that the documentation does not allow. */
  record Failure(String message) implements Event {}
}

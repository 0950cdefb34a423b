package io.tenure.http.api;

import io.tenure.client.FeedCursor;
import io.tenure.client.system.Conversions;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The event ids of one stream, short enough for a proxy's header limit. An id names a base cursor
 * that is stored in the cluster, and holds the difference from it. See journal/environments.md.
 */
final class ShortEventIds {
  static final int MAX_ID_LENGTH = 4_000;

  /** A stream overwrites its oldest base beyond this count. */
  static final int MAX_STORED_BASES = 32;

  /** A base is used for this long and stored for twice as long, so each id lasts this long. */
  private static final Duration BASE_PERIOD = Duration.ofHours(24);

  private static final Pattern ID_PATTERN =
      Pattern.compile("([0-9a-f-]{36})\\.([0-9]{1,18})\\.([\\w-]*)");

  private final Function<Operation, Result> executor;
  private final String keyPrefix;
  private final String streamId = UUID.randomUUID().toString();
  private @Nullable FeedCursor base;
  private long baseSequence;
  private long baseNanos;

  ShortEventIds(String readerName, Function<Operation, Result> executor) {
    Keys.checkConsumerName("short_ids", readerName);
    this.executor = executor;
    this.keyPrefix = Keys.getBaseCursorPrefix(readerName);
  }

  String formatId(FeedCursor cursor) {
    if (base == null) {
      String text = cursor.toString();
      if (text.length() <= MAX_ID_LENGTH) {
        return text;
      }
    } else if (System.nanoTime() - baseNanos < BASE_PERIOD.toNanos()) {
      byte[] difference = Conversions.encodeCursorDifference(cursor, base);
      if (difference != null) {
        String id =
            getBaseId() + Base64.getUrlEncoder().withoutPadding().encodeToString(difference);
        if (id.length() <= MAX_ID_LENGTH) {
          return id;
        }
      }
    }
    storeBase(cursor);
    return getBaseId();
  }

  /** Accepts the ids of any stream with the same reader name, and cursors. */
  FeedCursor parseId(String id) {
    Matcher fields = ID_PATTERN.matcher(id);
    if (id.length() > MAX_ID_LENGTH || !fields.matches()) {
      return FeedCursor.parse(id);
    }
    FeedCursor storedBase = loadBase(fields.group(1), Long.parseLong(fields.group(2)));
    byte[] difference = Base64.getUrlDecoder().decode(fields.group(3));
    return difference.length == 0
        ? storedBase
        : Conversions.applyCursorDifference(difference, storedBase);
  }

  private String getBaseId() {
    return streamId + "." + baseSequence + ".";
  }

  private void storeBase(FeedCursor cursor) {
    base = null;
    baseSequence++;
    baseNanos = System.nanoTime();
    byte[] bytes = cursor.toBytes();
    byte[] value =
        ByteBuffer.allocate(Long.BYTES + bytes.length).putLong(baseSequence).put(bytes).array();
    ResultJson.requireResult(
        executor.apply(
            new Mutation.Put(
                createKey(streamId, baseSequence),
                value,
                2 * BASE_PERIOD.toMillis(),
                LeaseIds.NONE)),
        Result.Written.class);
    base = cursor;
  }

  private FeedCursor loadBase(String storedStreamId, long sequence) {
    Result result = executor.apply(new Operation.Get(createKey(storedStreamId, sequence)));
    if (!(result instanceof Result.NotFound)) {
      Result.Found found = ResultJson.requireResult(result, Result.Found.class);
      ByteBuffer value = ByteBuffer.wrap(found.array(), found.valueOffset(), found.valueLength());
      if (value.remaining() >= Long.BYTES && value.getLong() == sequence) {
        byte[] bytes = new byte[value.remaining()];
        value.get(bytes);
        return FeedCursor.fromBytes(bytes);
      }
    }
    throw new ApiException(
        ApiError.CURSOR_EXPIRED,
        "the base cursor of this event id is no longer stored, or belongs to another short_ids");
  }

  private byte[] createKey(String storedStreamId, long sequence) {
    return Conversions.encodeText(
        "key", keyPrefix + storedStreamId + "/" + sequence % MAX_STORED_BASES);
  }
}

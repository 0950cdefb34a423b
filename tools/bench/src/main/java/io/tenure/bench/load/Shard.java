package io.tenure.bench.load;

import io.tenure.protocol.Limits;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of {@code count} generator processes that share a run. It owns the items whose number is
 * {@code index} modulo {@code count}.
 */
public record Shard(int index, int count) {
  public static final Shard ONLY = new Shard(0, 1);
  private static final int MAX_COUNT = 1024;

  public Shard {
    Limits.checkRange("shard count", count, 1, MAX_COUNT);
    Limits.checkRange("shard index", index, 0, count - 1);
  }

  public static Shard parse(String text) {
    Matcher matcher = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})").matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "shard is '%s'; expected INDEX/COUNT, such as 0/4".formatted(text));
    }
    return new Shard(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  /** Returns how many of {@code totalCount} items this shard owns. */
  public int countOwned(long totalCount) {
    return (int) Math.ceilDiv(totalCount - index, count);
  }

  /** Returns the number, among all items, of this shard's item {@code localIndex}. */
  public int toGlobalIndex(int localIndex) {
    return localIndex * count + index;
  }
}

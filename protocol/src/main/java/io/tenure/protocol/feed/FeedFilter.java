package io.tenure.protocol.feed;

import io.tenure.protocol.Limits;
import io.tenure.protocol.log.EffectKind;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the changes that the node sends.
 *
 * @param prefix the start of the key or lock name; a change of a lease has an empty key
 * @param kindMask one bit per {@link EffectKind} ordinal
 */
@SuppressWarnings("EnumOrdinal")
public record FeedFilter(String prefix, int kindMask) {
  public static final FeedFilter ALL = new FeedFilter("", toKindMask(List.of(EffectKind.values())));

  public static int toKindMask(Collection<EffectKind> kinds) {
    return kinds.stream().mapToInt(kind -> 1 << kind.ordinal()).reduce(0, (a, b) -> a | b);
  }

  public boolean includesKind(EffectKind kind) {
    return (kindMask & (1 << kind.ordinal())) != 0;
  }

  /** Returns whether every change that passes {@code other} passes this filter. */
  public boolean includesFilter(FeedFilter other) {
    return other.prefix.startsWith(prefix) && (other.kindMask & ~kindMask) == 0;
  }

  /** Returns the filter of the changes that pass both, or null if there are none. */
  public @Nullable FeedFilter intersectFilter(FeedFilter other) {
    String longerPrefix = prefix.length() >= other.prefix.length() ? prefix : other.prefix;
    int commonMask = kindMask & other.kindMask;
    return longerPrefix.startsWith(prefix)
            && longerPrefix.startsWith(other.prefix)
            && commonMask != 0
        ? new FeedFilter(longerPrefix, commonMask)
        : null;
  }

  void encode(ByteWriter writer) {
    writer.writeString(prefix);
    writer.writeVarInt(kindMask);
  }

  static FeedFilter decode(ByteReader reader) {
    byte[] prefix = reader.readBytes();
    if (prefix.length > Limits.MAX_KEY_BYTES) {
      throw new MalformedDataException(
          "prefix has %d bytes; the limit is %d".formatted(prefix.length, Limits.MAX_KEY_BYTES));
    }
    return new FeedFilter(new String(prefix, StandardCharsets.UTF_8), reader.readVarInt());
  }
}

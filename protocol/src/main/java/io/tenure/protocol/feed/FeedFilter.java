package io.tenure.protocol.feed;

import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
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
 * @param exact whether {@code prefix} is the whole key or lock name
 */
@SuppressWarnings("EnumOrdinal")
public record FeedFilter(String prefix, int kindMask, boolean exact) {
  public static final FeedFilter ALL = new FeedFilter("", toKindMask(List.of(EffectKind.values())));

  private static final int LOCK_KIND_MASK =
      toKindMask(List.of(EffectKind.LOCK_GRANT, EffectKind.LOCK_RELEASE, EffectKind.LOCK_EXPIRE));

  public FeedFilter(String prefix, int kindMask) {
    this(prefix, kindMask, /* exact= */ false);
  }

  public byte[] encodePrefix() {
    return prefix.getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the only partition with changes that pass, or -1 if every partition may have some. */
  public int findPartition(int partitionCount) {
    byte[] bytes = encodePrefix();
    return exact || Slots.hasHashTag(bytes) ? Slots.getPartition(bytes, partitionCount) : -1;
  }

  public static int toKindMask(Collection<EffectKind> kinds) {
    return kinds.stream().mapToInt(kind -> 1 << kind.ordinal()).reduce(0, (a, b) -> a | b);
  }

  public boolean includesKind(EffectKind kind) {
    return (kindMask & (1 << kind.ordinal())) != 0;
  }

  public boolean hasOnlyLockKinds() {
    return (kindMask & ~LOCK_KIND_MASK) == 0;
  }

  /** Returns whether every change that passes {@code other} passes this filter. */
  public boolean includesFilter(FeedFilter other) {
    return includesNames(other) && (other.kindMask & ~kindMask) == 0;
  }

  private boolean includesNames(FeedFilter other) {
    return exact ? other.exact && other.prefix.equals(prefix) : other.prefix.startsWith(prefix);
  }

  /** Returns the filter of the changes that pass both, or null if there are none. */
  public @Nullable FeedFilter intersectFilter(FeedFilter other) {
    FeedFilter narrower = includesNames(other) ? other : this;
    int commonMask = kindMask & other.kindMask;
    return includesNames(narrower) && other.includesNames(narrower) && commonMask != 0
        ? new FeedFilter(narrower.prefix, commonMask, narrower.exact)
        : null;
  }

  void encode(ByteWriter writer) {
    writer.writeString(prefix);
    writer.writeVarInt(kindMask);
    writer.writeBoolean(exact);
  }

  static FeedFilter decode(ByteReader reader) {
    byte[] prefix = reader.readBytes();
    if (prefix.length > Limits.MAX_KEY_BYTES) {
      throw new MalformedDataException(
          "prefix has %d bytes; the limit is %d".formatted(prefix.length, Limits.MAX_KEY_BYTES));
    }
    return new FeedFilter(
        new String(prefix, StandardCharsets.UTF_8), reader.readVarInt(), reader.readBoolean());
  }
}

package io.tenure.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Pins the encodings of shared claims that docs/formats describes. */
class SharedLockFormatTest {
  private static final byte[] NAME = {'n'};
  private static final LockShare SHARE = LockShare.of(8, 3);

  @Test
  void pinsTheOperations() {
    assertEncoding(
        "14016e000501680100000000000000000803",
        new Mutation.Acquire(NAME, 0, 5, "h", true, ReleaseSecret.NONE, SHARE),
        Operation::encode,
        Operation::decode);
    assertEncoding(
        "0e016e280101", new Operation.ShowLock(NAME), Operation::encode, Operation::decode);
    assertEncoding(
        "0f016e0005280101",
        new Operation.ListLocks(NAME, new byte[0], 5),
        Operation::encode,
        Operation::decode);
  }

  @Test
  void pinsTheEffect() {
    assertEncoding(
        "48016e020706080301680401",
        new Effect.LockChange(EffectKind.LOCK_GRANT, NAME, 2, 7, "h", 4, true, SHARE),
        Effect::encode,
        Effect::decode);
  }

  @Test
  void pinsTheLockPage() {
    LockStatus lock =
        new LockStatus(
            NAME,
            "h",
            7,
            2,
            9,
            1,
            "",
            "",
            List.of(new LockStatus.Waiter("w", 3, "", "", SHARE)),
            List.of(new LockStatus.Grant("h", 7, 2, 9, "", "", SHARE)));
    assertEncoding(
        "0b0100000028016e01680702090100000100000009017703000028020803280e01000000090168070209000008030005",
        new Result.LockPage(List.of(lock), false, 5),
        Result::encode,
        Result::decode);
  }

  @Test
  void givesAChangeAKindThatEarlierReadersSkip() {
    ByteWriter writer = new ByteWriter();
    EncodedChange.writeHeader(writer, 7, 0, EffectKind.LOCK_GRANT, 2, 7, 0, SHARE);
    writer.writeBytes(NAME);
    EncodedChange.writeShare(writer, SHARE);
    assertThat(HexFormat.of().formatHex(writer.toByteArray()))
        .isEqualTo("06070048020700016e020803");
    assertThat(new EncodedChange(new ByteReader(writer.toByteArray())).getShare()).isEqualTo(SHARE);
  }

  private static <T> void assertEncoding(
      String expectedHex,
      T value,
      BiConsumer<T, ByteWriter> encoder,
      Function<ByteReader, T> decoder) {
    ByteWriter writer = new ByteWriter();
    encoder.accept(value, writer);
    assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo(expectedHex);
    assertThat(decoder.apply(new ByteReader(writer.toByteArray())))
        .usingRecursiveComparison()
        .isEqualTo(value);
  }
}

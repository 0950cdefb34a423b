package io.tenure.storage.log;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.runtime.ByteWriter;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LostRecordFilesTest {
  private static final long TIME_MICROS = 5_000_000;

  @Test
  void statesTtlOfPutAndPeriodOfLease() throws IOException {
    ByteWriter writer = new ByteWriter();
    LogRecord.writeHeader(writer, LogRecord.Kind.EFFECTS, 7, 2, TIME_MICROS);
    new RecordBody.Expiry(0).encode(writer);
    new Effect.Put(new byte[] {'a'}, new byte[] {'x'}, 0, TIME_MICROS + 600_000_000).encode(writer);
    new Effect.Put(new byte[] {'b'}, new byte[] {'y'}, 0, 0).encode(writer);
    new Effect.LeaseChange(
            EffectKind.LEASE_GRANT, 9, TIME_MICROS + 3_000_000, 3_000, false, "", 0, "")
        .encode(writer);
    SimulatedStore node = new SimulatedStore(1);

    node.openStore()
        .saveLostRecords(
            0, new LogPosition(2, 7), List.of(new LogRecord(writer.toByteArray())), () -> {});
    node.runForSeconds(1);

    String text = new String(node.directory.copyFiles().get("lost-records-0-2-7.tsv"), US_ASCII);
    assertThat(text.lines().skip(1))
        .containsExactly(
            "partition\tprimary_epoch\tindex\tkind\tkey\tlease\ttoken\tvalue\tttl_ms",
            "0\t2\t7\tput\ta\t0\t0\tx\t600000",
            "0\t2\t7\tput\tb\t0\t0\ty\t0",
            "0\t2\t7\tlease_grant\t\t9\t0\t\t3000");
  }
}

package io.tenure.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.history.HistoryEvent.FeedCaughtUp;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.FeedCursorSaved;
import io.tenure.history.HistoryEvent.FeedDigest;
import io.tenure.history.HistoryEvent.FeedOpened;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.LockLost;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryEvent.WritesEnded;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryDirectoryTest {
  private static final List<HistoryEvent> EVENTS =
      List.of(
          new KeyCall(
              1,
              KeyCall.Type.PUT,
              "clé",
              -5,
              7,
              Outcome.OK,
              -99,
              12,
              HistoryEvent.ANY_VERSION,
              "lock",
              4,
              1_000,
              21,
              3,
              new HistoryEvent.SendOrder(31, 8)),
          new LockCall(
              2, LockCall.Type.RENEW, "lock", 8, 9, Outcome.UNKNOWN, 4, 10_000, 30, 77, 21),
          new LockLost(2, "lock", 4, 11),
          new FeedOpened(3, 1, FeedOpened.Origin.LATEST, "prefix"),
          new FeedChange(3, 13, 4095, 12, FeedChange.Kind.LOCK_GRANT, "lock", 5, 6, 21),
          new FeedCursorSaved(3, 14),
          new FeedCaughtUp(3, 15),
          new FeedDigest(3, 7, 1, 12, 5, -3),
          new HistoryEvent.PowerOutage(1, 4, 2, 3),
          new HistoryEvent.NodeFreeze(4, 5, List.of(0, 300)),
          new HistoryEvent.ClockLag(300, 4, 5, 7, 6),
          new HistoryEvent.PrimaryLag("key", 6, 7, 8),
          new HistoryEvent.GrantHeld(1, "lock", 2, 8, 3, 4, 5, true),
          new WritesEnded(16));

  @TempDir Path directory;

  @Test
  void readsEveryEventOfEveryFileAcrossBlocks() throws IOException {
    HistoryHeader header = new HistoryHeader(5, false, true, 2);
    List<HistoryEvent> expected = new ArrayList<>(writeFile("a", header, 3_000));
    expected.addAll(writeFile("b", header, 1));

    assertThat(HistoryDirectory.open(directory).getHeader()).isEqualTo(header);
    assertThat(readEvents()).isEqualTo(expected);
    assertThat(HistoryDirectory.open(directory).withClockError(Duration.ofNanos(9)).getHeader())
        .isEqualTo(new HistoryHeader(9, false, true, 2));
  }

  @Test
  void readsKeyCallOfFormatVersion1() {
    ByteWriter out = new ByteWriter();
    HistoryCodec.encodeEvent(EVENTS.getFirst(), out);
    // Version 1 lacks the last two fields, of one byte each.
    ByteReader in = new ByteReader(out.toByteArray(), 0, out.getSize() - 2);

    KeyCall call = (KeyCall) HistoryCodec.decodeEvent(in, 1, new HashMap<>());

    assertThat(call.sendOrder()).isEqualTo(HistoryEvent.SendOrder.NONE);
    assertThat(call)
        .usingRecursiveComparison()
        .ignoringFields("sendOrder")
        .isEqualTo(EVENTS.getFirst());
    assertThat(in.getRemaining()).isZero();
  }

  @Test
  void rejectsHistoryWithMissingFile() throws IOException {
    writeFile("a", new HistoryHeader(5, false, true, 2), 1);
    assertThatThrownBy(this::readEvents)
        .hasMessageContaining("has 1 history files, but the run wrote 2");
  }

  @Test
  void rejectsTruncatedAndCorruptFiles() throws IOException {
    writeFile("a", HistoryHeader.COMPLETE, 1);
    Path file = directory.resolve("a.history");
    byte[] content = Files.readAllBytes(file);

    Files.write(file, Arrays.copyOf(content, content.length - 8));
    assertThatThrownBy(this::readEvents).hasMessageContaining("a.history is truncated");

    content[content.length / 2] ^= 1;
    Files.write(file, content);
    assertThatThrownBy(this::readEvents).hasMessageContaining("checksum");
  }

  private List<HistoryEvent> writeFile(String name, HistoryHeader header, int repeatCount)
      throws IOException {
    List<HistoryEvent> events =
        Collections.nCopies(repeatCount, EVENTS).stream().flatMap(List::stream).toList();
    try (HistoryWriter writer = new HistoryWriter(directory, name, header)) {
      events.forEach(writer::append);
    }
    return events;
  }

  private List<HistoryEvent> readEvents() throws IOException {
    List<HistoryEvent> events = new ArrayList<>();
    HistoryDirectory.open(directory).forEachEvent(events::add);
    return events;
  }
}

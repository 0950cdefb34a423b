package io.tenure.storage.log;

import io.tenure.core.NodeContext;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.runtime.DiskFile;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Worker;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/**
 * The text files in which a node saves records that a recovery has lost (R7), for the operator to
 * read. Used on the event loop.
 */
final class LostRecordFiles {
  private static final String NAME_PREFIX = "lost-records-";
  private static final int FORMAT_VERSION = 2;

  private final EventLoop loop;
  private final LogDirectory directory;
  private final DiskSpace space;
  private final Worker worker;
  private int fileCount;
  private boolean counting;

  /** Blocks. */
  LostRecordFiles(NodeContext context, LogDirectory directory, DiskSpace space) throws IOException {
    this.loop = context.loop();
    this.directory = directory;
    this.space = space;
    this.worker = context.workers().createWorker("lost-records");
    this.fileCount = countFiles();
  }

  int getFileCount() {
    return fileCount;
  }

  /** Notices that the operator has removed files. */
  void onTick() {
    if (fileCount > 0 && !counting) {
      counting = true;
      worker.submit(
          this::countFiles,
          count -> {
            counting = false;
            fileCount = count;
          });
    }
  }

  void saveRecords(
      int partition, LogPosition lastPosition, List<LogRecord> records, Runnable onDurable) {
    space.submitWrite(
        worker,
        () -> {
          writeFile(partition, lastPosition, records);
          return countFiles();
        },
        count -> {
          fileCount = count;
          onDurable.run();
        },
        () ->
            loop.schedule(
                DiskLogStore.TICK_NANOS,
                () -> saveRecords(partition, lastPosition, records, onDurable)));
  }

  private int countFiles() throws IOException {
    return (int)
        directory.directory().listFiles().stream()
            .filter(name -> name.startsWith(NAME_PREFIX))
            .count();
  }

  /** A file is never shortened, so a repetition that finds less history retained loses nothing. */
  private void writeFile(int partition, LogPosition lastPosition, List<LogRecord> records)
      throws IOException {
    StringBuilder text = new StringBuilder();
    text.append("# Tenure lost records, version ").append(FORMAT_VERSION);
    text.append(", cluster ").append(directory.clusterId());
    text.append("\npartition\tprimary_epoch\tindex\tkind\tkey\tlease\ttoken\tvalue\tttl_ms\n");
    for (LogRecord record : records) {
      for (EffectReader reader = RecordBody.openEffects(record); reader.readNext(); ) {
        text.append(formatEffect(partition, record, reader.toEffect())).append('\n');
      }
    }
    byte[] bytes = text.toString().getBytes(StandardCharsets.US_ASCII);
    String name =
        NAME_PREFIX + partition + "-" + lastPosition.primaryEpoch() + "-" + lastPosition.index();
    try (DiskFile file = directory.openFile(name + ".tsv")) {
      if (file.getSize() <= bytes.length) {
        directory.writeBytes(file, 0, bytes, bytes.length);
      }
      file.sync();
    }
    directory.directory().sync();
  }

  private static String formatEffect(int partition, LogRecord record, Effect effect) {
    return String.join(
        "\t",
        Integer.toString(partition),
        Long.toString(record.getPrimaryEpoch()),
        Long.toString(record.getIndex()),
        effect.kind().name().toLowerCase(Locale.ROOT),
        encodeBytes(effect.key()),
        Long.toString(effect.leaseId()),
        Long.toString(effect instanceof Effect.LockChange change ? change.token() : 0),
        effect instanceof Effect.Put put ? encodeBytes(put.value()) : "",
        Long.toString(getTtlMillis(record, effect)));
  }

  /** Returns the TTL with which a key was written, the period of a lease, or 0. */
  private static long getTtlMillis(LogRecord record, Effect effect) {
    if (effect instanceof Effect.Put put && put.deadlineMicros() != 0) {
      return Math.max(1, (put.deadlineMicros() - record.getTimeMicros()) / 1000);
    }
    return effect instanceof Effect.LeaseChange change ? change.periodMillis() : 0;
  }

  private static String encodeBytes(byte[] bytes) {
    StringBuilder text = new StringBuilder();
    for (byte value : bytes) {
      if (value >= ' ' && value <= '~' && value != '%') {
        text.append((char) value);
      } else {
        HexFormat.of().toHexDigits(text.append('%'), value);
      }
    }
    return text.toString();
  }
}

package io.tenure.core.feed;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.IndexRange;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.Worker;
import java.util.ArrayList;
import java.util.List;

/** Filters, encodes and compresses records on a worker, once for any number of streams. */
final class FrameEncoder {
  /** A frame ends with the record that reaches this size, so a transaction is never split. */
  private static final int TARGET_FRAME_BYTES = 256 << 10;

  /**
   * At least one of a partition's records after {@code afterIndex}. Those that it omits do not pass
   * the filter.
   */
  record RecordRun(int partition, long afterIndex, List<LogRecord> records) {
    /** Creates a run of consecutive records. */
    RecordRun(int partition, List<LogRecord> records) {
      this(partition, records.getFirst().getPreviousIndex(), records);
    }

    /** Creates a run without changes. */
    static RecordRun createEmpty(
        int partition, long afterIndex, long lastIndex, long primaryEpoch) {
      return new RecordRun(
          partition,
          afterIndex,
          List.of(LogRecord.createEpochStart(lastIndex - 1, lastIndex, primaryEpoch, 0)));
    }

    /** The records must have one primary epoch. */
    private IndexRange toRange(int changeCount) {
      LogRecord last = records.getLast();
      return new IndexRange(
          partition, afterIndex, last.getIndex(), last.getPrimaryEpoch(), changeCount);
    }
  }

  private record EncodedChanges(
      List<IndexRange> ranges, int payloadBytes, int plainBytes, EncodedFrame frame) {}

  private final Counters counters;
  private final Worker worker;
  private final boolean shared;

  /** Used on the worker only. */
  private final ByteWriter changes = new ByteWriter();

  private long encodedBytes;

  FrameEncoder(NodeContext context, String workerName, boolean shared) {
    this.counters = context.counters();
    this.worker = context.workers().createWorker(workerName);
    this.shared = shared;
  }

  long getEncodedBytes() {
    return encodedBytes;
  }

  /**
   * Queues frames with the changes of {@code runs} on {@code streams}, which have one filter, and
   * returns those frames.
   */
  List<OutputFrame> sendRecords(List<RecordRun> runs, List<FeedStream> streams) {
    List<OutputFrame> frames = new ArrayList<>();
    List<RecordRun> frameRuns = new ArrayList<>();
    int frameBytes = 0;
    for (RecordRun run : runs) {
      int start = 0;
      for (int end = 1; end <= run.records.size(); end++) {
        frameBytes += run.records.get(end - 1).getSize();
        if (frameBytes >= TARGET_FRAME_BYTES
            || end == run.records.size()
            || run.records.get(end).getPrimaryEpoch() != run.records.get(start).getPrimaryEpoch()) {
          frameRuns.add(
              new RecordRun(
                  run.partition,
                  start == 0 ? run.afterIndex : run.records.get(start - 1).getIndex(),
                  run.records.subList(start, end)));
          start = end;
        }
        if (frameBytes >= TARGET_FRAME_BYTES) {
          frames.add(sendFrame(frameRuns, streams));
          frameRuns = new ArrayList<>();
          frameBytes = 0;
        }
      }
    }
    if (!frameRuns.isEmpty()) {
      frames.add(sendFrame(frameRuns, streams));
    }
    return frames;
  }

  /** Runs {@code callback} once every frame requested so far is encoded. */
  void awaitEncoded(Runnable callback) {
    worker.run(() -> {}, callback);
  }

  private OutputFrame sendFrame(List<RecordRun> runs, List<FeedStream> streams) {
    OutputFrame frame = new OutputFrame(shared);
    frame.ranges = runs.stream().map(run -> run.toRange(0)).toList();
    streams.forEach(stream -> stream.addPendingFrame(frame));
    FeedFilter filter = streams.getFirst().getFilter();
    worker.submit(
        () -> encodeChanges(runs, filter),
        encoded -> {
          frame.message = encoded.frame();
          frame.ranges = encoded.ranges();
          frame.payloadBytes = encoded.payloadBytes();
          frame.plainBytes = encoded.plainBytes();
          frame.encoderOffset = encodedBytes;
          encodedBytes += frame.getRetainedBytes();
          counters.increment(Counters.Event.FEED_FRAMES_ENCODED);
          streams.forEach(stream -> stream.onEncoded(frame));
        });
    return frame;
  }

  private EncodedChanges encodeChanges(List<RecordRun> runs, FeedFilter filter) {
    byte[][] prefixes = filter.encodePrefixes();
    List<IndexRange> ranges = new ArrayList<>(runs.size());
    changes.truncate(0);
    for (RecordRun run : runs) {
      int changeCount = 0;
      for (LogRecord record : run.records) {
        changeCount += EncodedChange.writeChanges(changes, record, filter, prefixes);
      }
      ranges.add(run.toRange(changeCount));
    }
    FeedChanges message = FeedChanges.create(ranges, changes);
    return new EncodedChanges(
        ranges, message.payload().length, message.plainBytes(), new EncodedFrame(message, changes));
  }
}

package io.tenure.verification.simulator;

import io.tenure.core.state.format.UnreadableRowException;
import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.runtime.Directory;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives a state store in memory the latency and the faults of the machine's disk, by syncing an
 * empty directory.
 */
record DelayedStateStore(
    StateStore store, Directory directory, RandomGenerator random, double slowProbability)
    implements StateStore {
  /** A row with this value stands for one that fails its checksum. */
  static final byte[] DAMAGED_VALUE = "damaged row".getBytes(StandardCharsets.UTF_8);

  /** A row with this value stands for one whose read by a scan fails with an I/O error. */
  static final byte[] UNREADABLE_VALUE = "unreadable row".getBytes(StandardCharsets.UTF_8);

  /** Half of the reads miss the page cache. */
  @Override
  public byte @Nullable [] tryGetValue(byte[] key) {
    byte[] value = random.nextBoolean() ? WOULD_BLOCK : store.tryGetValue(key);
    return Arrays.equals(value, DAMAGED_VALUE) ? WOULD_BLOCK : value;
  }

  @Override
  public List<byte @Nullable []> getValues(List<byte[]> keys) throws IOException {
    addRandomDelay();
    List<byte @Nullable []> values = store.getValues(keys);
    for (byte[] value : values) {
      checkValue(value);
    }
    return values;
  }

  @Override
  public void writeBatch(Consumer<StateStore.Batch> producer) throws IOException {
    addRandomDelay();
    store.writeBatch(producer);
  }

  @Override
  public long estimateKeyBytes(byte[] sectionStart) {
    return store.estimateKeyBytes(sectionStart);
  }

  @Override
  public void flush() throws IOException {
    directory.sync();
    store.flush();
  }

  @Override
  public StateStore.View openView() throws IOException {
    addRandomDelay();
    return checkValues(store.openView());
  }

  @Override
  public StateStore.View openView(byte[] fromKey, byte[] toKey) throws IOException {
    addRandomDelay();
    return checkValues(store.openView(fromKey, toKey));
  }

  private static StateStore.View checkValues(StateStore.View view) {
    return new StateStore.View() {
      @Override
      public void scanRows(
          byte[] fromKey, byte[] toKey, boolean reverse, StateStore.RowVisitor visitor)
          throws IOException {
        byte[][] lastKey = {new byte[0]};
        byte[][] lastValue = {new byte[0]};
        view.scanRows(
            fromKey,
            toKey,
            reverse,
            (key, value) -> {
              lastKey[0] = key;
              lastValue[0] = value;
              return !Arrays.equals(value, DAMAGED_VALUE)
                  && !Arrays.equals(value, UNREADABLE_VALUE)
                  && visitor.visitRow(key, value);
            });
        if (Arrays.equals(lastValue[0], UNREADABLE_VALUE)) {
          IOException cause = new IOException("Input/output error");
          throw new UnreadableRowException(
              lastKey[0],
              new UnreadableDataException(Path.of("state"), "a row is unreadable", cause));
        }
        checkValue(lastValue[0]);
      }

      @Override
      public void close() throws IOException {
        view.close();
      }
    };
  }

  private static void checkValue(byte @Nullable [] value) throws DataDamagedException {
    if (Arrays.equals(value, DAMAGED_VALUE)) {
      throw new DataDamagedException("state store: a row fails its checksum");
    }
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  private void addRandomDelay() throws IOException {
    if (slowProbability > 0 && random.nextDouble() < slowProbability) {
      directory.sync();
    }
  }
}

package io.tenure.core.state.machine;

import io.tenure.core.state.PartitionState;
import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.UnreadableRowException;
import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Invariants;
import io.tenure.runtime.StateStore;
import io.tenure.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a keyspace as snapshot chunks. The first chunk starts with the header; the rest is rows of
 * section, key suffix and value.
 */
final class SnapshotReader implements PartitionState.SnapshotSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotReader.class);

  private final Worker scanner;
  private final Keyspace keyspace;
  private final Consumer<DataDamagedException> onDamage;
  private final List<Consumer<StateStore.View>> actionsAwaitingView = new ArrayList<>();
  private StateStore.@Nullable View view;
  private PartitionState.RowSource rowSource = (_, _, onFailure) -> onFailure.run();
  private boolean closed;

  // After construction, only the scanner uses these.
  private byte[] unsentHeader;
  private byte[] nextKey;

  SnapshotReader(
      StateResources resources, CommittedState state, Consumer<DataDamagedException> onDamage) {
    this.onDamage = onDamage;
    scanner = resources.scanner;
    keyspace = state.keyspace;
    unsentHeader = state.header.toByteArray();
    nextKey = keyspace.getSectionStart(0);
    resources.writer.openView(
        state,
        openedView -> {
          view = openedView;
          actionsAwaitingView.forEach(action -> action.accept(openedView));
          actionsAwaitingView.clear();
        });
  }

  @Override
  public void readChunk(int maxBytes, Consumer<byte[]> callback) {
    Invariants.checkInvariant(
        !closed, "partition %d: read of a closed snapshot", keyspace.partition());
    runWithView(
        openedView ->
            scanner.<Runnable>submit(
                () -> {
                  ByteWriter chunk = new ByteWriter();
                  try {
                    encodeChunk(openedView, maxBytes, chunk);
                    byte[] bytes = chunk.toByteArray();
                    return () -> callback.accept(bytes);
                  } catch (UnreadableRowException failure) {
                    nextKey = getSuccessor(failure.storeKey);
                    return () -> fetchRow(failure, chunk, callback);
                  } catch (DataDamagedException damage) {
                    return () -> {
                      if (!closed) {
                        onDamage.accept(damage);
                      }
                    };
                  }
                },
                Runnable::run));
  }

  /** Ends {@code chunk} with another replica's copy of the row that has failed. */
  private void fetchRow(
      UnreadableRowException failure, ByteWriter chunk, Consumer<byte[]> callback) {
    if (closed) {
      return;
    }
    byte[] storeKey = failure.storeKey;
    rowSource.fetchRow(
        Arrays.copyOfRange(storeKey, Keyspace.SUFFIX_OFFSET, storeKey.length),
        row -> {
          LOGGER.error(
              "A snapshot of partition {} has copied an unreadable row from a peer: {}",
              keyspace.partition(),
              failure.getMessage());
          encodeRow(storeKey, row, chunk);
          callback.accept(chunk.toByteArray());
        },
        () -> {
          if (!closed) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  @Override
  public void setRowSource(PartitionState.RowSource source) {
    rowSource = source;
  }

  @Override
  public void readRow(byte[] key, Consumer<byte[]> callback, Runnable onFailure) {
    byte[] storeKey = keyspace.createKey(Keyspace.KEYS, key);
    runWithView(
        openedView ->
            scanner.<Runnable>submit(
                () -> {
                  List<byte[]> rows = new ArrayList<>();
                  try {
                    openedView.scanRows(
                        storeKey, getSuccessor(storeKey), (_, row) -> rows.add(row));
                    return () -> callback.accept(rows.isEmpty() ? new byte[0] : rows.getFirst());
                  } catch (IOException failure) {
                    LOGGER.error(
                        "Partition {} cannot read a row for its primary: {}",
                        keyspace.partition(),
                        failure.getMessage());
                    return onFailure;
                  }
                },
                Runnable::run));
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      runWithView(openedView -> scanner.run(openedView::close, () -> {}));
    }
  }

  private void runWithView(Consumer<StateStore.View> action) {
    if (view == null) {
      actionsAwaitingView.add(action);
    } else {
      action.accept(view);
    }
  }

  private void encodeChunk(StateStore.View source, int maxBytes, ByteWriter chunk)
      throws IOException {
    chunk.writeRaw(unsentHeader, 0, unsentHeader.length);
    unsentHeader = new byte[0];
    byte[] fromKey = nextKey;
    nextKey = keyspace.getSectionStart(Keyspace.SECTION_COUNT);
    source.scanRows(
        fromKey,
        nextKey,
        (key, value) -> {
          if (chunk.getSize() > 0 && chunk.getSize() + key.length + value.length > maxBytes) {
            nextKey = key;
            return false;
          }
          encodeRow(key, value, chunk);
          return true;
        });
  }

  private static void encodeRow(byte[] storeKey, byte[] value, ByteWriter chunk) {
    chunk.writeByte(storeKey[Keyspace.SECTION_OFFSET]);
    chunk.writeBytes(Arrays.copyOfRange(storeKey, Keyspace.SUFFIX_OFFSET, storeKey.length));
    chunk.writeBytes(value);
  }

  private static byte[] getSuccessor(byte[] storeKey) {
    return Arrays.copyOf(storeKey, storeKey.length + 1);
  }
}

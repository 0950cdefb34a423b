package io.tenure.core.state.machine;

import io.tenure.core.state.PartitionState;
import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Invariants;
import io.tenure.runtime.StateStore;
import io.tenure.runtime.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a keyspace as snapshot chunks. The first chunk starts with the header; the rest is rows of
 * section, key suffix and value.
 */
final class SnapshotReader implements PartitionState.SnapshotSource {
  private final Worker scanner;
  private final Keyspace keyspace;
  private final Consumer<DataDamagedException> onDamage;
  private final List<Consumer<StateStore.View>> actionsAwaitingView = new ArrayList<>();
  private StateStore.@Nullable View view;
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
                  try {
                    byte[] chunk = encodeChunk(openedView, maxBytes);
                    return () -> callback.accept(chunk);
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

  private byte[] encodeChunk(StateStore.View source, int maxBytes) throws IOException {
    ByteWriter chunk = new ByteWriter();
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
          chunk.writeByte(key[Keyspace.SECTION_OFFSET]);
          chunk.writeBytes(Arrays.copyOfRange(key, Keyspace.SUFFIX_OFFSET, key.length));
          chunk.writeBytes(value);
          return true;
        });
    return chunk.toByteArray();
  }
}

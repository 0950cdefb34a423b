package io.tenure.core.state.machine;

import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.DamagedRowException;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.store.DataDamagedException;
import io.tenure.protocol.Keys;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the rows that fail their checksum, so that a forced recovery can copy the others. */
final class DamagedRows {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamagedRows.class);

  private DamagedRows() {}

  /** The caller then flushes {@code state}, which must not change meanwhile. */
  static void deleteDamagedRows(
      StateResources resources, CommittedState state, long index, Runnable onDeleted) {
    state.readStoredState(
        resources.scanner,
        view -> findDamagedKeys(view, state.keyspace),
        storeKeys -> {
          for (byte[] storeKey : storeKeys) {
            if (storeKey[Keyspace.SECTION_OFFSET] == Keyspace.KEYS) {
              byte[] key = Arrays.copyOfRange(storeKey, Keyspace.SUFFIX_OFFSET, storeKey.length);
              LOGGER.error(
                  "The recovery of partition {} deletes the damaged key {}",
                  state.keyspace.partition(),
                  Keys.formatKey(key));
              state.removeKey(new Key(key), index);
            } else {
              resources.writer.submitChange(batch -> batch.delete(storeKey), () -> {});
            }
          }
          onDeleted.run();
        },
        onDeleted);
  }

  static void checkRows(
      StateResources resources, CommittedState state, Consumer<Boolean> callback) {
    Keyspace keyspace = state.keyspace;
    state.readStoredState(
        resources.scanner,
        view -> {
          try {
            view.scanRows(
                keyspace.getSectionStart(0),
                keyspace.getSectionStart(Keyspace.SECTION_COUNT),
                (_, _) -> true);
            return true;
          } catch (DataDamagedException damage) {
            LOGGER.error(
                "The replica of partition {} is damaged: {}",
                keyspace.partition(),
                damage.getMessage());
            return false;
          }
        },
        callback,
        () -> callback.accept(false));
  }

  private static List<byte[]> findDamagedKeys(StateStore.View view, Keyspace keyspace)
      throws IOException {
    List<byte[]> storeKeys = new ArrayList<>();
    byte[] fromKey = keyspace.getSectionStart(0);
    while (true) {
      try {
        view.scanRows(fromKey, keyspace.getSectionStart(Keyspace.SECTION_COUNT), (_, _) -> true);
        return storeKeys;
      } catch (DamagedRowException damage) {
        storeKeys.add(damage.storeKey);
        fromKey = Arrays.copyOf(damage.storeKey, damage.storeKey.length + 1);
      } catch (DataDamagedException damage) {
        // An exception here would make the node move the last copy aside.
        LOGGER.error(
            "The recovery of partition {} cannot read its state", keyspace.partition(), damage);
        return storeKeys;
      }
    }
  }
}

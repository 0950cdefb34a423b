package io.tenure.core.state.machine;

import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.Sha256;
import io.tenure.runtime.StateStore;
import io.tenure.runtime.YieldPoints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Hashes a committed state. It skips the deadline index and the stored request segments, which
 * depend on when a replica wrote its batches.
 */
final class StateDigest {
  private StateDigest() {}

  static void computeDigest(
      StateResources resources,
      CommittedState state,
      LongConsumer callback,
      Consumer<DataDamagedException> onDamage) {
    Keyspace keyspace = state.keyspace;
    byte[] header = state.header.toByteArray();
    byte[] sessions = state.requests.toByteArray();
    resources.writer.openView(
        state,
        view ->
            resources.digester.<Runnable>submit(
                () -> {
                  try (view) {
                    MessageDigest digest = Sha256.createDigest();
                    digest.update(header);
                    digest.update(sessions);
                    hashRows(
                        view,
                        keyspace.getSectionStart(0),
                        keyspace.getSectionStart(Keyspace.REQUESTS),
                        digest);
                    hashRows(
                        view,
                        keyspace.getSectionStart(Keyspace.KEYS),
                        keyspace.getSectionStart(Keyspace.SECTION_COUNT),
                        digest);
                    long value = ByteBuffer.wrap(digest.digest()).getLong();
                    return () -> callback.accept(value);
                  } catch (DataDamagedException damage) {
                    return () -> onDamage.accept(damage);
                  }
                },
                Runnable::run));
  }

  private static void hashRows(
      StateStore.View view, byte[] fromKey, byte[] toKey, MessageDigest digest) throws IOException {
    ByteBuffer lengths = ByteBuffer.allocate(2 * Integer.BYTES);
    view.scanRows(
        fromKey,
        toKey,
        (key, value) -> {
          YieldPoints.yieldIfDue();
          digest.update(lengths.clear().putInt(key.length).putInt(value.length).flip());
          digest.update(key, Keyspace.SECTION_OFFSET, key.length - Keyspace.SECTION_OFFSET);
          digest.update(value);
          return true;
        });
  }
}

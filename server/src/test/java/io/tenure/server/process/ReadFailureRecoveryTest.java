package io.tenure.server.process;

import static io.tenure.storage.disk.ReadFault.BAD_SECTOR;
import static io.tenure.storage.disk.ReadFault.NONE;
import static io.tenure.storage.disk.ReadFault.OUTAGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.proto.RedundancyReply;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.server.process.ReadFailureRecovery.Action;
import io.tenure.storage.disk.ReadFault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadFailureRecoveryTest {
  private static final RedundancyReply REDUNDANT =
      RedundancyReply.newBuilder().setReplicated(true).build();
  private static final RedundancyReply SOLE_HISTORY =
      REDUNDANT.toBuilder().setRefusal("less history").build();
  private static final RedundancyReply NEEDED =
      RedundancyReply.newBuilder().setRefusal("one replica").build();

  private final ReadFailureRecovery recovery =
      new ReadFailureRecovery(
          new UnreadableDataException(Path.of("file"), "file", new IOException()), 0);

  @Test
  void replacesStoresOnlyAfterLastingBadSector() {
    assertThat(selectAction(BAD_SECTOR, REDUNDANT, 14)).isEqualTo(Action.WAIT);
    assertThat(selectAction(BAD_SECTOR, REDUNDANT, 15)).isEqualTo(Action.REPLACE_STORES);
  }

  @Test
  void keepsStoresThatMayHaveTheOnlyCopy() {
    assertThat(selectAction(BAD_SECTOR, NEEDED, 1)).isEqualTo(Action.REOPEN_STORES);
    assertThat(selectAction(BAD_SECTOR, SOLE_HISTORY, 2)).isEqualTo(Action.WAIT);
    assertThat(selectAction(BAD_SECTOR, NEEDED, 100)).isEqualTo(Action.REOPEN_STORES);
    assertThat(selectAction(BAD_SECTOR, SOLE_HISTORY, 101)).isEqualTo(Action.REOPEN_STORES);
  }

  @Test
  void waitsForTheEndOfAnOutage() {
    assertThat(selectAction(OUTAGE, REDUNDANT, 100)).isEqualTo(Action.WAIT);
    assertThat(selectAction(BAD_SECTOR, REDUNDANT, 101)).isEqualTo(Action.WAIT);
    assertThat(selectAction(NONE, REDUNDANT, 200)).isEqualTo(Action.REOPEN_STORES);
  }

  private Action selectAction(ReadFault fault, RedundancyReply redundancy, long seconds) {
    return recovery.selectAction(fault, redundancy, TimeUnit.SECONDS.toNanos(seconds));
  }
}

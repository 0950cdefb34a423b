package io.tenure.core.state.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.state.format.Keyspace;
import io.tenure.protocol.LeaseIds;
import org.junit.jupiter.api.Test;

class CacheEntryTest {
  private final CacheEntry entry =
      new CacheEntry(
          new RowTable(new Keyspace(0, (byte) 0), new RowCache(1024, 0)), new byte[] {'k'}, 0);

  @Test
  void sharedRowIsUnaffectedByChangesUntilItsOwnSharingEnds() {
    commitValue(1);
    Row firstRow = entry.shareCommittedRow();
    commitValue(2);
    Row secondRow = entry.shareCommittedRow();
    assertThat(firstRow.copyValue()).containsExactly(1);

    entry.endSharing(firstRow);
    commitValue(3);
    assertThat(secondRow.copyValue()).containsExactly(2);
    assertThat(entry.getCommittedRow().copyValue()).containsExactly(3);
  }

  @Test
  void arrayIsReusedAfterSharingEnds() {
    commitValue(1);
    Row row = entry.shareCommittedRow();
    entry.endSharing(row);
    commitValue(2);
    assertThat(entry.shareCommittedRow().array()).isSameAs(row.array());
  }

  private void commitValue(int value) {
    entry.setCommittedRow(new Row(new byte[] {(byte) value}, 0, 1, value, LeaseIds.NONE, 0));
  }
}

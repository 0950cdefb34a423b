package io.tenure.core.manager.leader;

import io.tenure.core.manager.cluster.RevocationSets;
import io.tenure.core.manager.proto.RevocationPage;
import io.tenure.core.manager.proto.Revocations;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges lists of revocations with the other site's leader, one page in each reply, so that a
 * long list does not make the link time out. A list that changes is sent again from its start.
 */
final class PeerRevocations {
  /** Of each of a page's two lists. Both take about 50 KB. */
  private static final int MAX_PAGE_ENTRIES = 500;

  private Revocations offered = Revocations.getDefaultInstance();
  private int offeredHash;

  /** The last page that was accepted, with the entries of all pages so far. */
  private RevocationPage received = RevocationPage.getDefaultInstance();

  /** Returns the position of the page that this site needs next. */
  RevocationPage.Position getNextPosition() {
    return RevocationPage.Position.newBuilder()
        .setListHash(received.getPosition().getListHash())
        .setOffset(countEntries(received.getEntries()))
        .build();
  }

  /** Returns the page of {@code list} that a site at {@code position} needs, or null if none. */
  @Nullable RevocationPage findPage(Revocations list, RevocationPage.Position position) {
    if (!list.equals(offered)) {
      offered = list;
      offeredHash = RevocationSets.computeHash(list);
    }
    int entryCount = countEntries(list);
    boolean started = position.getListHash() == offeredHash;
    int offset = started ? Math.max(0, position.getOffset()) : 0;
    if (started && offset >= entryCount) {
      return null;
    }
    return RevocationPage.newBuilder()
        .setPosition(position.toBuilder().setListHash(offeredHash).setOffset(offset))
        .setEntries(
            Revocations.newBuilder()
                .addAllTokenHashes(selectPage(list.getTokenHashesList(), offset))
                .addAllCertificateSerialNumbers(
                    selectPage(list.getCertificateSerialNumbersList(), offset)))
        .setLast(offset + MAX_PAGE_ENTRIES >= entryCount)
        .build();
  }

  /** Returns the other site's whole list if {@code page} completes it, and otherwise null. */
  @Nullable Revocations addPage(RevocationPage page) {
    if (page.getPosition().equals(getNextPosition())) {
      received = page.toBuilder().setEntries(concatenate(page.getEntries())).build();
    } else if (page.getPosition().getOffset() == 0
        && page.getPosition().getListHash() != received.getPosition().getListHash()) {
      received = page;
    } else {
      return null;
    }
    return page.getLast() ? received.getEntries() : null;
  }

  /** Makes the other site send its list again. */
  void clear() {
    received = RevocationPage.getDefaultInstance();
  }

  private Revocations concatenate(Revocations entries) {
    return received.getEntries().toBuilder().mergeFrom(entries).build();
  }

  private static int countEntries(Revocations list) {
    return Math.max(list.getTokenHashesCount(), list.getCertificateSerialNumbersCount());
  }

  private static List<String> selectPage(List<String> entries, int offset) {
    return entries.subList(
        Math.min(offset, entries.size()), Math.min(offset + MAX_PAGE_ENTRIES, entries.size()));
  }
}

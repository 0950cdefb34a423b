package io.tenure.server.process;

import io.tenure.core.manager.proto.RedundancyReply;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.storage.disk.ReadFault;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a node does while a failed read keeps its stores closed (R16). The data may be
 * intact, so the stores are replaced only if the fault lasts and other nodes have all of it.
 */
final class ReadFailureRecovery {
  static final Duration MIN_FAULT_DURATION = Duration.ofSeconds(15);
  private static final Logger LOG = LoggerFactory.getLogger(ReadFailureRecovery.class);

  enum Action {
    WAIT,
    REOPEN_STORES,
    REPLACE_STORES
  }

  private final UnreadableDataException failure;
  private long faultStartNanos;
  private String loggedReason = "";

  ReadFailureRecovery(UnreadableDataException failure, long nowNanos) {
    this.failure = failure;
    this.faultStartNanos = nowNanos;
  }

  /** Returns the failed read among {@code failure} and its causes. */
  static @Nullable UnreadableDataException findReadFailure(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> null;
      case UnreadableDataException readFailure -> readFailure;
      default -> findReadFailure(failure.getCause());
    };
  }

  UnreadableDataException getFailure() {
    return failure;
  }

  Path getFile() {
    return failure.getFile();
  }

  /**
   * Returns the next step. A node that is needed, or whose stores must stay, opens them again,
   * because it can serve until its next read of that sector.
   *
   * @param fault the result of a probe of {@link #getFile} at {@code nowNanos}
   */
  Action selectAction(ReadFault fault, RedundancyReply redundancy, long nowNanos) {
    if (fault != ReadFault.BAD_SECTOR) {
      faultStartNanos = nowNanos;
    }
    if (fault == ReadFault.NONE) {
      return Action.REOPEN_STORES;
    }
    boolean lasting = nowNanos - faultStartNanos >= MIN_FAULT_DURATION.toNanos();
    if (!redundancy.getReplicated() || (lasting && !redundancy.getRefusal().isEmpty())) {
      logReason(redundancy.getRefusal());
      return Action.REOPEN_STORES;
    }
    if (fault == ReadFault.OUTAGE) {
      logReason("other reads of its volume fail too");
    }
    return lasting ? Action.REPLACE_STORES : Action.WAIT;
  }

  private void logReason(String reason) {
    if (!reason.equals(loggedReason)) {
      loggedReason = reason;
      LOG.warn("{} is still unreadable, but the stores are kept: {}", getFile(), reason);
    }
  }
}

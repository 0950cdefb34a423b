package io.tenure.cli.server;

import io.tenure.cli.admin.AdminClient;
import io.tenure.cli.admin.SiteClient;
import io.tenure.cli.local.LocalCluster;
import io.tenure.client.TenureException;
import io.tenure.core.manager.cluster.SiteRecords;
import io.tenure.core.manager.health.SiteHealth;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.SiteRoleCode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Waits until a local cluster that has or is a standby is ready for its role. It has no timeout.
 */
record SiteReadiness(LocalCluster cluster, boolean expectsSite, PrintWriter errorWriter)
    implements LocalCluster.Readiness {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration NOTE_INTERVAL = Duration.ofSeconds(15);

  @Override
  public boolean awaitReady(CompletableFuture<?> cancellation) throws InterruptedException {
    long noteNanos = System.nanoTime();
    while (!cancellation.isDone()) {
      String obstacle;
      try (AdminClient client =
          AdminClient.connect(
              cluster.getEndpoints(),
              REQUEST_TIMEOUT,
              cluster.createClientOptions().getCredentials())) {
        SiteHealth health = new SiteHealth(new SiteClient(client).fetchStatus());
        if (health.getRecord().getVersion() == 0) {
          if (expectsSite) {
            throw new IllegalArgumentException(
                "--data-dir holds a cluster that is no standby; --standby-of needs another"
                    + " directory");
          }
          return true;
        }
        obstacle = findObstacle(health);
        if (obstacle == null) {
          return health.getRecord().getRole() == SiteRoleCode.SITE_ACTIVE;
        }
      } catch (TenureException exception) {
        obstacle = String.valueOf(exception.getMessage());
      }
      if (System.nanoTime() - noteNanos > NOTE_INTERVAL.toNanos()) {
        noteNanos = System.nanoTime();
        errorWriter.println("Waiting: " + obstacle);
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return false;
  }

  private static @Nullable String findObstacle(SiteHealth health) {
    SiteRecord record = health.getRecord();
    if (record.getRole() == SiteRoleCode.SITE_RETIRED
        || (SiteRecords.isStandby(record)
            && record.getAttachment() == SiteRecord.Attachment.DETACHED)) {
      return null;
    }
    if (SiteRecords.isStandby(record)) {
      String refusal = health.findPromotionRefusal();
      return refusal == null ? null : refusal + health.describePairingRefusal();
    }
    if (health.status().getAwaitsStandbyAnswer()) {
      return "the standby must answer that it was not promoted; start it, or see `tenure status`";
    }
    return health.isServing() ? null : "not every partition serves; see `tenure status`";
  }
}

package io.tenure.cli.admin;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.PlainText;
import io.tenure.client.TenureException;
import io.tenure.core.manager.cluster.SiteRecords;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.SiteRequest;
import io.tenure.core.manager.proto.SiteStatus;
import io.tenure.runtime.Units;
import java.time.Duration;
import java.util.function.Predicate;

/** Sends site requests to one site's manager leader, and waits for their later steps. */
public record SiteClient(AdminClient client) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  public SiteStatus fetchStatus() throws InterruptedException {
    return sendRequest(SiteRequest.newBuilder().setStatus(true));
  }

  SiteStatus sendRequest(SiteRequest.Builder request) throws InterruptedException {
    try {
      AdminRequest.Builder message = AdminRequest.newBuilder().setSite(request);
      return (request.hasStatus() ? client.sendQuery(message) : client.sendRequest(message))
          .getSite();
    } catch (TenureException exception) {
      if (String.valueOf(exception.getMessage()).equals("admin request has an unknown kind")) {
        throw new CommandException(
            ExitCodes.CONDITION_FAILED,
            "the manager leader runs a build without standby support; upgrade every server and run"
                + " `tenure upgrade finalize`");
      }
      throw exception;
    }
  }

  /** Waits for the outcome of the seal or the forced promotion that {@code started} has begun. */
  SiteStatus awaitStep(
      SiteRecord started, Duration timeout, String name, Predicate<SiteStatus> isComplete)
      throws InterruptedException {
    return awaitStatus(
        timeout,
        name,
        status -> {
          SiteRecord record = status.getLocal().getRecord();
          if (record.getSealId() == started.getSealId() && !record.getCancellation().isEmpty()) {
            throw new CommandException(
                ExitCodes.UNAVAILABLE,
                "the %s was cancelled without effect, because %s"
                    .formatted(name, record.getCancellation()));
          }
          return isComplete.test(status);
        });
  }

  SiteStatus awaitStatus(Duration timeout, String name, Predicate<SiteStatus> isComplete)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      SiteStatus status = sendRequest(SiteRequest.newBuilder().setStatus(false));
      if (isComplete.test(status)) {
        return fetchStatus();
      }
      if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "the %s has not completed within %s, and continues; this site is %s. See `tenure status` at both sites"
                .formatted(
                    name,
                    Units.formatDuration(timeout),
                    PlainText.formatConstant(SiteRecords.getRole(status.getLocal().getRecord()))));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}

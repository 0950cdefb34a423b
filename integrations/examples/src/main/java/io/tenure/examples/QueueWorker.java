package io.tenure.examples;

import io.tenure.client.ClaimedKey;
import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.client.KeyValue;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;

/**
 * Finishes the jobs under <code>{jobs}/queue/</code> until it is stopped, like the Python and Go
 * example workers. With TLS, set {@code TENURE_CA_FILE} and {@code TENURE_ACCESS_TOKEN}.
 */
public final class QueueWorker {
  private static final LockOptions LOCK_OPTIONS =
      LockOptions.ttl(Duration.ofSeconds(5)).waitUpTo(Duration.ofSeconds(30));
  private static final DeadLetterPolicy DEAD_LETTER = new DeadLetterPolicy(10, "{jobs}/dead/");

  private QueueWorker() {}

  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      System.err.println("usage: QueueWorker HOST:PORT,...");
      System.exit(2);
    }
    String caFile = System.getenv("TENURE_CA_FILE");
    Credentials credentials =
        caFile == null
            ? null
            : Credentials.token(
                Path.of(caFile), System.getenv().getOrDefault("TENURE_ACCESS_TOKEN", ""));
    try (TenureClient client =
        TenureClient.connect(ClientOptions.endpoints(arguments[0]).credentials(credentials))) {
      while (true) {
        try {
          client
              .claimNext("{jobs}/queue/", LOCK_OPTIONS, DEAD_LETTER)
              .ifPresent(job -> finishJob(client, job));
        } catch (TenureException failure) {
          if (failure.getCode() == TenureException.Code.NOT_AUTHORIZED) {
            throw failure;
          }
          // An unfinished job is claimed again, until it moves to {jobs}/dead/.
          System.err.println(failure);
        }
      }
    }
  }

  private static void finishJob(TenureClient client, ClaimedKey job) {
    try (job) {
      KeyValue entry = job.entry();
      String result = entry.valueAsString().toUpperCase(Locale.ROOT);
      client
          .transaction()
          .ifVersion(entry.key(), entry.version())
          .delete(entry.key())
          .put(entry.key().replaceFirst("/queue/", "/result/"), result)
          .increment("{jobs}/finished/java", 1)
          .release(job.lock())
          .commit();
    }
  }
}

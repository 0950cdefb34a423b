import io.tenure.client.*;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Holds one lock, and writes a key of each partition in turn. Arguments: ENDPOINTS CA_FILE
 * CERTIFICATE_FILE NAME SECONDS.
 */
public class LockHolder {
  public static void main(String[] arguments) throws Exception {
    Credentials credentials = Credentials.certificate(Path.of(arguments[1]), Path.of(arguments[2]));
    try (TenureClient client =
        TenureClient.connect(ClientOptions.endpoints(arguments[0]).credentials(credentials))) {
      for (int index = 0; index < 8; index++) {
        String name = "job/" + arguments[3] + "/" + index;
        client.acquireLock(name).onLost(() -> System.out.println("LOST " + name));
      }
      System.out.println("READY");
      long endNanos =
          System.nanoTime() + Duration.ofSeconds(Long.parseLong(arguments[4])).toNanos();
      for (int index = 0; System.nanoTime() < endNanos; index++) {
        try {
          client.put("job/" + arguments[3] + "/state/" + index % 32, "running");
          System.out.println("OK");
        } catch (TenureException exception) {
          System.out.println("FAILED " + exception.getCode() + " " + exception.getMessage());
        }
        Thread.sleep(100);
      }
      Runtime.getRuntime().halt(0);
    }
  }
}

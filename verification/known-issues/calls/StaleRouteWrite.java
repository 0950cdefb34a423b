import io.tenure.client.*;
import java.nio.file.*;

/** Puts a key, and puts it again after stopping the node whose pid is in the file "resume". */
public class StaleRouteWrite {
  public static void main(String[] arguments) throws Exception {
    try (TenureClient client = TenureClient.connect(arguments[0])) {
      client.put(arguments[1], "first");
      Files.createFile(Path.of("idle"));
      while (!Files.exists(Path.of("resume"))) Thread.sleep(20);
      Process stopper =
          new ProcessBuilder("sh", "-c", "read line; kill -STOP $(cat resume)").start();
      client.get(arguments[2]);
      stopper.getOutputStream().close();
      stopper.waitFor();
      Thread.sleep(20);
      long startMillis = System.currentTimeMillis();
      try {
        client.put(arguments[1], "second");
        System.out.println(
            "the put succeeded after " + (System.currentTimeMillis() - startMillis) + " ms");
        System.exit(0);
      } catch (OutcomeUnknownException exception) {
        System.out.println(
            "after " + (System.currentTimeMillis() - startMillis) + " ms: " + exception);
        System.out.println(
            "the key has the value " + client.get(arguments[1]).orElseThrow().valueAsString());
        System.exit(10);
      }
    }
  }
}

import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Times single calls beside the workload, on paths that differ by one stage. It prints one line per
 * call: the path, and the microseconds or -1 for a failure.
 *
 * <p>Arguments: the security directory, the gateway, the nodes, the hottest key, the end in Unix
 * seconds, and the servers' addresses.
 */
public final class StageProbe {
  private static final int KEY_COUNT = 10_000;
  private static final byte[] VALUE = new byte[512];
  private static final Duration CALL_INTERVAL = Duration.ofMillis(2);

  /** Nothing listens there, so the server's kernel answers with a reset. */
  private static final int CLOSED_PORT = 1;

  private record Probe(String name, Runnable call) {}

  private StageProbe() {}

  public static void main(String[] arguments) throws InterruptedException {
    Credentials credentials =
        Credentials.certificate(
            Path.of(arguments[0], "ca.pem"), Path.of(arguments[0], "admin.pem"));
    Instant endTime = Instant.ofEpochSecond(Long.parseLong(arguments[4]));
    List<InetSocketAddress> servers =
        List.of(arguments).subList(5, arguments.length).stream()
            .map(host -> new InetSocketAddress(host, CLOSED_PORT))
            .toList();
    Random random = new Random();
    Supplier<String> anyKey = () -> "fleet/probe/" + random.nextInt(KEY_COUNT);
    try (TenureClient forwarded = connectClient(arguments[1], credentials);
        TenureClient direct = connectClient(arguments[2], credentials)) {
      List<Probe> probes = new ArrayList<>();
      probes.add(new Probe("network", () -> sendSyn(servers.get(random.nextInt(servers.size())))));
      addProbes(probes, "gateway", forwarded, anyKey);
      addProbes(probes, "direct", direct, anyKey);
      addProbes(probes, "hottest", direct, () -> "fleet/probe/{" + arguments[3] + "}");
      while (Instant.now().isBefore(endTime)) {
        Probe probe = probes.get(random.nextInt(probes.size()));
        System.out.println(probe.name() + " " + measureMicros(probe.call()));
        Thread.sleep(CALL_INTERVAL);
      }
    }
  }

  private static TenureClient connectClient(String endpoints, Credentials credentials) {
    return TenureClient.connect(
        ClientOptions.endpoints(endpoints).credentials(credentials).inlineCallbacks(true));
  }

  private static void addProbes(
      List<Probe> probes, String path, TenureClient client, Supplier<String> key) {
    probes.add(new Probe(path + "_get", () -> client.get(key.get())));
    probes.add(new Probe(path + "_put", () -> client.put(key.get(), VALUE)));
  }

  private static long measureMicros(Runnable call) {
    long startNanos = System.nanoTime();
    try {
      call.run();
      return (System.nanoTime() - startNanos) / 1000;
    } catch (TenureException exception) {
      return -1;
    }
  }

  private static void sendSyn(InetSocketAddress address) {
    try (Socket socket = new Socket()) {
      socket.connect(address);
    } catch (IOException refusal) {
      // The refusal is the reply whose round trip is timed.
    }
  }
}

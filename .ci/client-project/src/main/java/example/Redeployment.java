package example;

import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.FeedOptions;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.WatchOptions;
import java.io.File;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Deploys an application three times on one thread, as an application server does, and fails if a
 * class loader remains. Each thread that a client has started would retain its class loader.
 */
public final class Redeployment {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private Redeployment() {}

  /** Leaves a lock, a watch and a feed reader to the client's close, and closes it twice. */
  public static final class Application implements Runnable {
    @Override
    public void run() {
      Credentials credentials =
          Credentials.certificate(
              Path.of(System.getenv("TENURE_CA_FILE")),
              Path.of(System.getenv("TENURE_CERTIFICATE_FILE")));
      TenureClient client =
          TenureClient.connect(
              ClientOptions.endpoints(System.getenv("TENURE_ENDPOINTS")).credentials(credentials));
      client.putAsync("key", "value").join();
      client.acquireLock("lock", LockOptions.ttl(Duration.ofHours(1))).onLost(() -> {});
      client.watch(WatchOptions.key("key")).poll(TIMEOUT).orElseThrow();
      client.openFeed(FeedOptions.fromEarliest()).poll(TIMEOUT).orElseThrow();
      client.close();
      client.closeAsync().join();
      client.close();
    }
  }

  public static void main(String[] arguments) throws Exception {
    List<WeakReference<ClassLoader>> loaders = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      loaders.add(deployApplication());
    }
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (loaders.stream().anyMatch(loader -> !loader.refersTo(null))) {
      if (System.nanoTime() > deadlineNanos) {
        throw new IllegalStateException(
            "a class loader remains; threads: " + Thread.getAllStackTraces().keySet());
      }
      System.gc();
      Thread.sleep(100);
    }
    System.out.println("no class loader remains");
  }

  private static WeakReference<ClassLoader> deployApplication() throws Exception {
    List<URL> urls = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    try (URLClassLoader loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Thread.currentThread().setContextClassLoader(loader);
      ((Runnable) loader.loadClass(Application.class.getName()).getConstructor().newInstance())
          .run();
      return new WeakReference<>(loader);
    } finally {
      Thread.currentThread().setContextClassLoader(ClassLoader.getSystemClassLoader());
    }
  }
}

package io.tenure.embedded;

import io.tenure.client.TenureClient;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Runs an {@link EmbeddedCluster} for JUnit. With {@code @RegisterExtension}, a static field gives
 * one cluster per class, and an instance field one per test. A server's fatal error fails the test.
 */
public final class TenureExtension
    implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
  private final int partitionCount;
  private final Map<String, String> settings;
  private @Nullable Resources resources;

  /** {@code contextId} identifies the class or test whose end closes the resources. */
  private record Resources(String contextId, EmbeddedCluster cluster, TenureClient client) {}

  public TenureExtension() {
    this(EmbeddedCluster.DEFAULT_PARTITION_COUNT, Map.of());
  }

  /** Takes the parameters of {@link EmbeddedCluster#start(int, Map)}. */
  public TenureExtension(int partitionCount, Map<String, String> settings) {
    this.partitionCount = partitionCount;
    this.settings = Map.copyOf(settings);
  }

  public EmbeddedCluster getCluster() {
    return getResources().cluster;
  }

  /** Returns a client that is closed with the cluster. */
  public TenureClient getClient() {
    return getResources().client;
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
    if (resources == null) {
      EmbeddedCluster cluster = EmbeddedCluster.start(partitionCount, settings);
      resources = new Resources(context.getUniqueId(), cluster, cluster.connectClient());
    }
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException, InterruptedException {
    beforeAll(context);
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    afterAll(context);
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    Resources current = resources;
    if (current != null && current.contextId.equals(context.getUniqueId())) {
      resources = null;
      current.client.close();
      current.cluster.close();
    } else if (current != null) {
      current.cluster.checkServers();
    }
  }

  private Resources getResources() {
    if (resources == null) {
      throw new IllegalStateException(
          "the cluster is not running; annotate the field with @RegisterExtension, and use it in a"
              + " test or a @BeforeEach method");
    }
    return resources;
  }
}

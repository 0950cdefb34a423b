package io.tenure.bench.driver;

import io.tenure.client.ClientOptions;
import io.tenure.client.TenureClient;
import io.tenure.history.HistoryRecorder;
import org.jspecify.annotations.Nullable;

/**
 * The driver of Tenure itself, on its public Java client. Callbacks run on the event loop, unless a
 * recorder may block them.
 */
public final class TenureDriver implements Driver {
  private final @Nullable HistoryRecorder recorder;

  public TenureDriver() {
    this(null);
  }

  private TenureDriver(@Nullable HistoryRecorder recorder) {
    this.recorder = recorder;
  }

  @Override
  public String getName() {
    return "tenure";
  }

  @Override
  public StoreClient connect(ConnectOptions connection, int clientId) {
    return new TenureStoreClient(
        TenureClient.connect(
            ClientOptions.endpoints(connection.endpoints())
                .callTimeout(connection.callTimeout())
                .inlineCallbacks(recorder == null)
                .credentials(connection.credentials())),
        clientId,
        recorder);
  }

  @Override
  public Driver withRecorder(HistoryRecorder newRecorder) {
    return new TenureDriver(newRecorder);
  }
}

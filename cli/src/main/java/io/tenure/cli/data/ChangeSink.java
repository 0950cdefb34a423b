package io.tenure.cli.data;

import io.tenure.client.Change;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** Where {@code tenure feed} delivers changes. */
interface ChangeSink extends Closeable {
  /** Delivers one or more of the first {@code changes}, and returns their count. */
  int deliverChanges(List<Change> changes) throws IOException, InterruptedException;

  /** Makes the delivered changes durable, before a saved cursor passes them. */
  void syncChanges() throws IOException;

  /** Ends a delivery that is in progress. Any thread may call it. */
  @Override
  default void close() throws IOException {}
}

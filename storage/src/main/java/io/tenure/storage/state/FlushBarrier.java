package io.tenure.storage.state;

import io.tenure.storage.ProcessHalt;
import io.tenure.storage.disk.FileSystemDirectory;
import java.io.IOException;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an action before RocksDB makes any batch durable, also when it flushes by itself. */
final class FlushBarrier extends AbstractEventListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(FlushBarrier.class);

  interface Action {
    void run() throws IOException;
  }

  volatile Action action = () -> {};

  final FileSystemDirectory directory;

  FlushBarrier(FileSystemDirectory directory) {
    super(EnabledEventCallback.ON_FLUSH_BEGIN);
    this.directory = directory;
  }

  /** RocksDB has selected the write buffers by now. A listener cannot make their flush fail. */
  @Override
  public void onFlushBegin(RocksDB database, FlushJobInfo job) {
    try {
      directory.checkPath();
      action.run();
    } catch (IOException | RuntimeException | Error failure) {
      LOGGER.error("The process ends, because the state store cannot flush safely", failure);
      ProcessHalt.haltProcess();
    }
  }
}

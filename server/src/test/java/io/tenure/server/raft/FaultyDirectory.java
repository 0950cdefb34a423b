package io.tenure.server.raft;

import io.tenure.core.store.UnreadableDataException;
import io.tenure.runtime.Directory;
import io.tenure.runtime.DiskFile;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/** Makes the reads or the writes of a directory's files fail. Thread-safe. */
public final class FaultyDirectory {
  public final AtomicInteger failureCount = new AtomicInteger();
  public volatile boolean unreadable;
  public volatile boolean full;

  /** Returns {@code directory} with the faults that are set at the time of each call. */
  public Directory decorate(Directory directory) {
    return createProxy(Directory.class, directory);
  }

  private <T> T createProxy(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              injectFault(method.getName());
              try {
                Object result = method.invoke(target, arguments);
                return result instanceof DiskFile file ? createProxy(DiskFile.class, file) : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  private void injectFault(String methodName) throws IOException {
    if (unreadable && methodName.equals("read")) {
      failureCount.incrementAndGet();
      throw new UnreadableDataException(
          Path.of(""), "unreadable", new IOException("Input/output error"));
    }
    if (full && methodName.equals("write")) {
      failureCount.incrementAndGet();
      throw new IOException("No space left on device");
    }
  }
}

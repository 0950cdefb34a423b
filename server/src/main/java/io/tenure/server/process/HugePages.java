package io.tenure.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tenure.runtime.ProcessLimits;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves ZGC's heap to huge pages. Linux closes a killed process's sockets only after it has
 * unmapped every page, so small pages delay a failover. The JVM's own option has no effect by
 * default, because that heap is shared memory. See journal/failover-stalls.md.
 */
public final class HugePages {
  private static final Logger LOGGER = LoggerFactory.getLogger(HugePages.class);
  private static final int MADV_COLLAPSE = 25;

  /** A call cannot be interrupted, not even by SIGKILL. */
  private static final long BYTES_PER_CALL = 8 << 20;

  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private HugePages() {}

  /** Starts the move on a thread for each node of the process, because it copies the whole heap. */
  public static void startCollapsingHeap() {
    int threadCount = ProcessLimits.getNodeCount();
    for (int index = 0; index < threadCount; index++) {
      int threadIndex = index;
      Thread.ofPlatform()
          .name("huge-pages")
          .daemon()
          .start(() -> runCollapse(threadIndex, threadCount));
    }
  }

  private static void runCollapse(int threadIndex, int threadCount) {
    try {
      if (!collapseHeap(threadIndex, threadCount)) {
        LOGGER.info("Part of the heap stays on small pages, so peers detect a crash later");
      }
    } catch (IOException exception) {
      LOGGER.warn("Cannot locate the heap: {}", exception.toString());
    }
  }

  /**
   * Moves one thread's part of the heap. Returns false if the kernel is older than 6.1, denies huge
   * pages or has too few.
   */
  private static boolean collapseHeap(int threadIndex, int threadCount) throws IOException {
    boolean collapsed = true;
    for (String mapping :
        Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1)) {
      if (mapping.contains("/memfd:java_heap")) {
        String[] fields = mapping.split("[- ]", 3);
        long endAddress = Long.parseLong(fields[1], 16);
        for (long address = Long.parseLong(fields[0], 16) + threadIndex * BYTES_PER_CALL;
            address < endAddress;
            address += threadCount * BYTES_PER_CALL) {
          collapsed &= collapseRange(address, Math.min(address + BYTES_PER_CALL, endAddress));
        }
      }
    }
    return collapsed;
  }

  private static boolean collapseRange(long startAddress, long endAddress) {
    try {
      return (int) MADVISE.invokeExact(startAddress, endAddress - startAddress, MADV_COLLAPSE) == 0;
    } catch (Throwable exception) {
      throw new IllegalStateException("cannot call madvise", exception);
    }
  }
}

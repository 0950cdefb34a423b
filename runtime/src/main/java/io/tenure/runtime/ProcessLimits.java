package io.tenure.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The operating system's limits on this process. */
public final class ProcessLimits {
  private static final int MAX_ASSUMED_DESCRIPTORS = 1 << 20;

  /** The number of files and sockets that may be open at a time. */
  public static final int MAX_DESCRIPTORS =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
              && system.getMaxFileDescriptorCount() > 0
          ? (int) Math.min(system.getMaxFileDescriptorCount(), MAX_ASSUMED_DESCRIPTORS)
          : MAX_ASSUMED_DESCRIPTORS;

  private ProcessLimits() {}
}

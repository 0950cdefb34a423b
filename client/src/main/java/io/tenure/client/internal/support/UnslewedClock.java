package io.tenure.client.internal.support;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Linux's {@code CLOCK_MONOTONIC_RAW}, which NTP does not adjust (R21). The library is compiled for
 * Java 17, so it reaches the foreign function API by reflection.
 */
final class UnslewedClock {
  private static final int CLOCK_MONOTONIC_RAW = 4;

  /** Takes the clock id and the address of a {@code timespec}. Null if the clock is unavailable. */
  private static final @Nullable MethodHandle CLOCK_GETTIME = linkFunction();

  private final ByteBuffer timespec =
      ByteBuffer.allocateDirect(2 * Long.BYTES).order(ByteOrder.nativeOrder());
  private final long timespecAddress;

  private UnslewedClock() throws ReflectiveOperationException {
    Class<?> segmentClass = findClass("MemorySegment");
    Object segment = segmentClass.getMethod("ofBuffer", Buffer.class).invoke(null, timespec);
    timespecAddress = (long) segmentClass.getMethod("address").invoke(segment);
  }

  /**
   * Returns a clock for one thread, or null. It needs 64-bit Linux, and Java 22 or later with
   * {@code --enable-native-access}.
   */
  static @Nullable UnslewedClock createClock() {
    try {
      return CLOCK_GETTIME == null ? null : new UnslewedClock();
    } catch (ReflectiveOperationException exception) {
      return null;
    }
  }

  long getNanos() {
    int status;
    try {
      status =
          (int)
              Objects.requireNonNull(CLOCK_GETTIME)
                  .invokeExact(CLOCK_MONOTONIC_RAW, timespecAddress);
    } catch (Throwable exception) {
      throw new IllegalStateException("cannot call clock_gettime", exception);
    }
    if (status != 0) {
      throw new IllegalStateException("clock_gettime(CLOCK_MONOTONIC_RAW) returned " + status);
    }
    return timespec.getLong(0) * 1_000_000_000 + timespec.getLong(Long.BYTES);
  }

  private static @Nullable MethodHandle linkFunction() {
    try {
      if (Runtime.version().feature() < 22
          || !System.getProperty("os.name").equals("Linux")
          || !System.getProperty("os.arch").endsWith("64")
          || !(boolean)
              Module.class
                  .getMethod("isNativeAccessEnabled")
                  .invoke(UnslewedClock.class.getModule())) {
        return null;
      }
      Class<?> linkerClass = findClass("Linker");
      Class<?> layoutClass = findClass("MemoryLayout");
      Class<?> descriptorClass = findClass("FunctionDescriptor");
      Object linker = linkerClass.getMethod("nativeLinker").invoke(null);
      Object lookup = linkerClass.getMethod("defaultLookup").invoke(linker);
      Optional<?> function =
          (Optional<?>)
              findClass("SymbolLookup")
                  .getMethod("find", String.class)
                  .invoke(lookup, "clock_gettime");
      Object intLayout = findClass("ValueLayout").getField("JAVA_INT").get(null);
      Object[] parameters = (Object[]) Array.newInstance(layoutClass, 2);
      parameters[0] = intLayout;
      parameters[1] = findClass("ValueLayout").getField("JAVA_LONG").get(null);
      Object descriptor =
          descriptorClass
              .getMethod("of", layoutClass, parameters.getClass())
              .invoke(null, intLayout, parameters);
      Object options = Array.newInstance(findClass("Linker$Option"), 0);
      return (MethodHandle)
          linkerClass
              .getMethod(
                  "downcallHandle", findClass("MemorySegment"), descriptorClass, options.getClass())
              .invoke(linker, function.orElseThrow(), descriptor, options);
    } catch (ReflectiveOperationException | RuntimeException exception) {
      return null;
    }
  }

  private static Class<?> findClass(String name) throws ClassNotFoundException {
    return Class.forName("java.lang.foreign." + name);
  }
}

package io.tenure.transport;

import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;

/** Keeps Netty from retaining the class loader of an application that has been undeployed. */
final class NettyGlobals {
  private NettyGlobals() {}

  /** Call it before Netty's first use, at which Netty would register with the flight recorder. */
  static void disableRecorderEvents() {
    System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
  }

  /** Call it after using Netty on a thread that may be the application's. */
  static void removeThreadLocals() {
    if (!(Thread.currentThread() instanceof FastThreadLocalThread)) {
      FastThreadLocal.removeAll();
    }
  }
}

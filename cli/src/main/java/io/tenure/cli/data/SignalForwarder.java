package io.tenure.cli.data;

import io.tenure.cli.common.Libc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * Passes this process's signals on to a command. One that was sent to the whole process group, as
 * Ctrl-C is, has reached the command already, unless that has left the group.
 */
final class SignalForwarder implements AutoCloseable {
  private static final List<String> SIGNAL_NAMES = List.of("HUP", "INT", "TERM", "USR1");

  /** A service manager signals the processes of a service one after another. */
  private static final Duration GROUP_DELIVERY_TIMEOUT = Duration.ofMillis(100);

  private final IntConsumer signalSender;
  private final BooleanSupplier commandInGroup;
  private final Set<Integer> receivedSignals = ConcurrentHashMap.newKeySet();

  /** A process that a signal to the group ends. A Java handler does not learn a signal's target. */
  private Process groupProbe = startGroupProbe();

  private boolean closed;

  SignalForwarder(IntConsumer signalSender, BooleanSupplier commandInGroup) throws IOException {
    this.commandInGroup = commandInGroup;
    this.signalSender = signalSender;
    SIGNAL_NAMES.forEach(name -> setHandler(name, this::handleSignal));
    Libc.ignoreSignal(Libc.SIGQUIT); // The JVM would print its threads to the command's output.
  }

  boolean hasReceived(int signal) {
    return receivedSignals.contains(signal);
  }

  @Override
  public synchronized void close() {
    closed = true;
    groupProbe.destroyForcibly().onExit().join();
  }

  private synchronized void handleSignal(int signal) {
    receivedSignals.add(signal);
    if (closed) {
      return;
    }
    try {
      boolean probeExited = groupProbe.waitFor(GROUP_DELIVERY_TIMEOUT);
      if (!probeExited
          || groupProbe.exitValue() != 128 + signal
          || !commandInGroup.getAsBoolean()) {
        signalSender.accept(signal);
      }
      if (probeExited) {
        groupProbe = startGroupProbe();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** The probe also exits with this process, which holds its standard input. */
  private static Process startGroupProbe() throws IOException {
    return new ProcessBuilder("cat").start();
  }

  /**
   * Uses reflection, because the compiler's warning about {@code sun.misc} cannot be suppressed.
   */
  private static void setHandler(String signalName, IntConsumer handler) {
    try {
      Class<?> signalClass = Class.forName("sun.misc.Signal");
      Class<?> handlerClass = Class.forName("sun.misc.SignalHandler");
      MethodHandles.Lookup lookup = MethodHandles.publicLookup();
      Object proxy =
          MethodHandleProxies.asInterfaceInstance(
              handlerClass,
              MethodHandles.filterArguments(
                  lookup
                      .findVirtual(
                          IntConsumer.class, "accept", MethodType.methodType(void.class, int.class))
                      .bindTo(handler),
                  0,
                  lookup.findVirtual(signalClass, "getNumber", MethodType.methodType(int.class))));
      signalClass
          .getMethod("handle", signalClass, handlerClass)
          .invoke(null, signalClass.getConstructor(String.class).newInstance(signalName), proxy);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot handle SIG" + signalName, exception);
    }
  }
}

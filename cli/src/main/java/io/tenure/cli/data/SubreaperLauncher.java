package io.tenure.cli.data;

import java.io.File;
import java.io.IOException;
import java.util.Objects;

/** Becomes a subreaper, which a shell cannot do, and replaces itself with its arguments. */
public final class SubreaperLauncher {
  /** The signal of the watchdog's deadline. A shell cannot trap one that it inherits as ignored. */
  private static final int SIGUSR1 = 10;

  private SubreaperLauncher() {}

  public static void main(String[] command) throws IOException {
    Libc.becomeSubreaper();
    for (String name : Objects.requireNonNull(new File("/proc/self/fd").list())) {
      int descriptor = Integer.parseInt(name);
      if (descriptor > 2) {
        Libc.setCloseOnExecute(descriptor);
      }
    }
    Libc.resetSignal(SIGUSR1);
    Libc.unblockSignals();
    Libc.execute(command);
  }
}

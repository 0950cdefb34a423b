package io.tenure.cli.data;

import java.io.File;
import java.io.IOException;
import java.util.Objects;

/** Becomes a subreaper, which a shell cannot do, and replaces itself with its arguments. */
public final class SubreaperLauncher {
  private SubreaperLauncher() {}

  public static void main(String[] command) throws IOException {
    Libc.becomeSubreaper();
    for (String name : Objects.requireNonNull(new File("/proc/self/fd").list())) {
      int descriptor = Integer.parseInt(name);
      if (descriptor > 2) {
        Libc.setCloseOnExecute(descriptor);
      }
    }
    Libc.unblockSignals();
    Libc.execute(command);
  }
}

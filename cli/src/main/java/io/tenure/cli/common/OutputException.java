package io.tenure.cli.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A write to standard output has failed. */
public final class OutputException extends IOException {
  private static final long serialVersionUID = 1;
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int PIPE_FILE_TYPE = 0x1000;

  public OutputException() {
    super("cannot write to standard output");
  }

  /** Returns whether the output is a pipe, whose writes fail only after its reader has exited. */
  public boolean isBrokenPipe() {
    try {
      int mode = (Integer) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode");
      return (mode & FILE_TYPE_MASK) == PIPE_FILE_TYPE;
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }
}

package io.tenure.cli.common;

/** The exit codes of every command. Scripts depend on them. */
public final class ExitCodes {
  public static final int SUCCESS = 0;

  /** Not found, condition failed, lock held or stale token. */
  public static final int CONDITION_FAILED = 1;

  public static final int INVALID_INPUT = 2;

  /** Unavailable, or the outcome is unknown. */
  public static final int UNAVAILABLE = 3;

  public static final int NOT_AUTHORIZED = 4;

  /** The reader of standard output has exited. A shell reports the same code for SIGPIPE. */
  public static final int BROKEN_PIPE = 141;

  private ExitCodes() {}
}

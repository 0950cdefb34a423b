package io.tenure.core.admission;

/**
 * The budget for every byte that callers can make a process hold. Retained state has two thirds of
 * it and buffers have the rest, so that held locks never leave reads without memory. Used on one
 * thread.
 */
public final class MemoryBudget {
  /** The limit that the refusals of {@link Caller#buffers} name. */
  public static final String BUFFER_LIMIT_NAME = "buffer_memory";

  private static final int BUFFER_DIVISOR = 3;

  /** No principal has this name, because names are printable. */
  private static final String OWN_PRINCIPAL = "\0";

  private final MemoryPool buffers;
  private final MemoryPool retained;
  private final Caller ownCaller;

  public MemoryBudget(long capacityBytes) {
    buffers = new MemoryPool(BUFFER_LIMIT_NAME, capacityBytes / BUFFER_DIVISOR);
    retained = new MemoryPool("retained_memory", capacityBytes - capacityBytes / BUFFER_DIVISOR);
    ownCaller = createCaller(OWN_PRINCIPAL, 0);
  }

  public Caller createCaller(String principal, long callerId) {
    return new Caller(
        principal, callerId, buffers.createAccount(principal), retained.createAccount(principal));
  }

  /**
   * Returns the caller that stands for this process: it is charged for memory whose caller is
   * unknown or shared, such as replicated locks and feed batches.
   */
  public Caller getOwnCaller() {
    return ownCaller;
  }

  public MemoryPool getBuffers() {
    return buffers;
  }

  public MemoryPool getRetained() {
    return retained;
  }
}

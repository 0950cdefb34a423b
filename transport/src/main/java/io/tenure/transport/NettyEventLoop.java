package io.tenure.transport;

import io.netty.channel.Channel;
import io.netty.channel.ManualIoEventLoop;
import io.tenure.runtime.Connection;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import io.tenure.runtime.ScheduledTask;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An {@link EventLoop} and its {@link Network} on one daemon thread. */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  /** The thread of the offloaded sockets. Linux keeps 15 characters of a name. */
  public static final String OFFLOAD_THREAD_NAME = "socket-offload";

  private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);
  private static final long ORIGIN_NANOS = System.nanoTime();
  private static final int MAX_TASKS_PER_ITERATION = 8192;
  private static final int TASKS_PER_CLOCK_READ = 64;

  /** Timers wait for one more poll if the last poll started longer ago than this. */
  private static final long MAX_POLL_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * The poll's timeout omits suspend and may be slewed by 10%, unlike the injected clock. Timers
   * follow that clock, and are late by at most a tenth of this under a slew.
   */
  private static final long MAX_POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A server's loop polls its peers again if its tasks have taken this long. */
  private static final long MIN_SECOND_POLL_AGE_NANOS = TimeUnit.MICROSECONDS.toNanos(40);

  static {
    NettyGlobals.disableRecorderEvents();
  }

  private final LongSupplier clock;
  private final Consumer<Throwable> exceptionHandler;
  private final String threadName;
  private final IoBackend backend;
  private final boolean onDemand;
  private final AtomicInteger openChannelCount = new AtomicInteger();
  private final OffloadLoop offloadLoop;
  private final NettyNetwork network;
  private final Queue<Runnable> tasks = new MpscUnboundedAtomicArrayQueue<>(1024);
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> batchTasks = new ArrayDeque<>();
  private final ArrayDeque<CompletableFuture<Boolean>> idleDecisions = new ArrayDeque<>();
  private final TimerQueue timers = new TimerQueue();
  private final RandomGenerator random =
      new SplittableRandom(new SecureRandom().nextLong()).split();
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private final Set<CompletableFuture<?>> pendingResults = ConcurrentHashMap.newKeySet();
  private final IterationPacer pacer = new IterationPacer();

  /** Null while an on-demand loop is idle. This object's monitor guards its changes. */
  private volatile @Nullable LoopThread thread;

  private volatile boolean stopped;
  private @Nullable SocketThreads socketThreads;
  private boolean pacingEnabled;
  private boolean closing;
  private boolean timersPostponed;

  /** Whether the loop's own thread has queued a task since its first poll of this iteration. */
  private boolean ownTaskQueued;

  private NettyEventLoop(
      String threadName,
      LongSupplier clock,
      Consumer<Throwable> exceptionHandler,
      IoBackend backend,
      boolean onDemand) {
    this.threadName = threadName;
    this.clock = clock;
    this.exceptionHandler = exceptionHandler;
    this.backend = backend;
    this.onDemand = onDemand;
    offloadLoop = new OffloadLoop(this, backend);
    network = new NettyNetwork(this, backend);
  }

  /** Starts a loop for a client: it uses {@link System#nanoTime} and logs uncaught exceptions. */
  public static NettyEventLoop start(String threadName) {
    return start(
        threadName,
        () -> System.nanoTime() - ORIGIN_NANOS,
        exception -> LOG.error("Uncaught exception on event loop {}", threadName, exception));
  }

  /**
   * Starts a loop.
   *
   * @param clock thread-safe source of {@link #getNanos}
   * @param exceptionHandler receives, on the loop, whatever a task or connection handler throws.
   *     The loop continues afterwards unless the handler calls {@link #abort}.
   */
  public static NettyEventLoop start(
      String threadName, LongSupplier clock, Consumer<Throwable> exceptionHandler) {
    return start(threadName, clock, exceptionHandler, IoBackend.getDefault());
  }

  static NettyEventLoop start(
      String threadName,
      LongSupplier clock,
      Consumer<Throwable> exceptionHandler,
      IoBackend backend) {
    NettyEventLoop loop =
        new NettyEventLoop(threadName, clock, exceptionHandler, backend, /* onDemand= */ false);
    loop.startThreadIfAbsent();
    return loop;
  }

  /**
   * Creates a loop that needs no closing, because it has a thread and a poller only while it has a
   * task, a timer or a socket. The parameters are those of {@link #start}.
   */
  public static NettyEventLoop createOnDemand(
      String threadName, LongSupplier clock, Consumer<Throwable> exceptionHandler) {
    return new NettyEventLoop(
        threadName, clock, exceptionHandler, IoBackend.getDefault(), /* onDemand= */ true);
  }

  /** Returns whether the current thread runs a loop from {@link #createOnDemand}. */
  public static boolean isInOnDemandLoop() {
    return Thread.currentThread() instanceof LoopThread current && current.onDemand;
  }

  /**
   * Waits for the end of an on-demand loop's thread, unless the loop has work left after the tasks
   * submitted so far. Call it on another thread.
   */
  public void joinThreadIfIdle() throws InterruptedException {
    LoopThread current = thread;
    if (current != null) {
      // A new task may keep the thread from ending, so the caller waits only for that decision.
      CompletableFuture<Boolean> decision = new CompletableFuture<>();
      enqueueTask(() -> idleDecisions.add(decision));
      if (decision.join()) {
        current.join();
      }
    }
  }

  /** Returns the network whose handlers run on this loop. Use it on the loop only. */
  public Network getNetwork() {
    return network;
  }

  /** Like {@link #getNetwork}, with TLS on every connection. */
  public Network createTlsNetwork(TlsContexts contexts, ServerVerifier serverVerifier) {
    return new NettyNetwork(network, contexts, serverVerifier);
  }

  /** Lets the loop sleep between iterations under load. Call it on the loop. */
  public void enablePacing() {
    checkInEventLoop();
    pacingEnabled = true;
  }

  /**
   * Lets up to {@code maxThreadCount} threads serve the sockets of later accepted connections,
   * while the loop is busy. Call it on the loop.
   */
  public void enableSocketThreads(int maxThreadCount) {
    createSocketThreads(maxThreadCount).startSampling();
  }

  SocketThreads createSocketThreads(int maxThreadCount) {
    checkInEventLoop();
    socketThreads = new SocketThreads(this, maxThreadCount);
    return socketThreads;
  }

  Connection wrapAcceptedConnection(NettyConnection connection) {
    return socketThreads == null ? connection : socketThreads.wrapConnection(connection);
  }

  NettyNetwork getBaseNetwork() {
    return network;
  }

  /** Adds a channel of another loop to the poller, before it returns. Call it on the loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
  void registerMovedChannel(Channel channel) {
    Objects.requireNonNull(thread).ioLoop.register(channel);
  }

  /** Reports the loop thread's recent mean wait for a CPU, which lengthens pacing. Thread-safe. */
  public void reportCpuWait(long waitNanos) {
    enqueueTask(() -> pacer.recordCpuWait(waitNanos));
  }

  public boolean isInEventLoop() {
    return Thread.currentThread() == thread;
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getNanos() {
    return clock.getAsLong();
  }

  /**
   * {@inheritDoc}
   *
   * @throws RejectedExecutionException if the loop has stopped. A task that races with the stop may
   *     be dropped instead.
   */
  @Override
  public void execute(Runnable task) {
    if (stopped) {
      throw createRejection();
    }
    enqueueTask(task);
  }

  /**
   * Runs {@code task} on the loop. The result fails with the task's exception, or with {@link
   * RejectedExecutionException} if the loop stops first.
   */
  @SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
  public <T> CompletableFuture<T> submit(Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    enqueueTask(
        () -> {
          try {
            result.complete(task.call());
          } catch (Throwable exception) {
            result.completeExceptionally(exception);
          }
        });
    pendingResults.add(result);
    var unused = result.whenComplete((value, failure) -> pendingResults.remove(result));
    if (termination.isDone()) {
      rejectPendingResults();
    }
    return result;
  }

  @Override
  public void defer(Runnable task) {
    checkInEventLoop();
    deferredTasks.add(task);
  }

  @Override
  public void deferBatch(Runnable task) {
    checkInEventLoop();
    (pacer.isPacing() ? batchTasks : deferredTasks).add(task);
  }

  @Override
  public ScheduledTask schedule(long delayNanos, Runnable task) {
    checkInEventLoop();
    long nowNanos = getNanos();
    return timers.addTimer(
        nowNanos + Math.min(Math.max(delayNanos, 0), Long.MAX_VALUE - nowNanos), task);
  }

  @Override
  public long getCpuNanos() {
    LoopThread current = thread;
    return current == null ? 0 : current.getCpuNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /**
   * Stops as a crash would: no further task or handler starts, and queued frames are discarded.
   * Thread-safe, and does not wait.
   */
  public void abort() {
    stopped = true;
    enqueueTask(() -> {});
  }

  /**
   * Runs the tasks submitted so far, writes their frames, and closes every socket. Waits for that
   * unless called on the loop.
   */
  @Override
  public void close() {
    enqueueTask(() -> closing = true);
    if (!isInEventLoop()) {
      termination.join();
    }
  }

  /** Like {@link #execute}, but drops {@code task} if the loop has stopped. */
  void enqueueTask(Runnable task) {
    tasks.add(task);
    LoopThread current = thread;
    if (current == Thread.currentThread()) {
      ownTaskQueued = true;
    }
    (current != null ? current : startThreadIfAbsent()).ioLoop.wakeup();
  }

  /** Adds {@code channel} to the poller. Call it on the loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
  void registerChannel(Channel channel) {
    openChannelCount.incrementAndGet();
    channel.closeFuture().addListener(result -> openChannelCount.decrementAndGet());
    Objects.requireNonNull(thread).ioLoop.register(channel);
  }

  /** Runs {@code task} now, under the exception policy. */
  void runTask(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      task.run();
    } catch (Throwable exception) {
      reportException(exception);
    }
  }

  void reportException(Throwable exception) {
    exceptionHandler.accept(exception);
  }

  IterationPacer getPacer() {
    return pacer;
  }

  @Override
  public long getOffloadDelayNanos() {
    return offloadLoop.getDelayNanos();
  }

  OffloadLoop getOffloadLoop() {
    return offloadLoop;
  }

  boolean isStopped() {
    return stopped;
  }

  void checkInEventLoop() {
    if (!isInEventLoop()) {
      throw new IllegalStateException(
          "thread '%s' called a method that is confined to event loop '%s'"
              .formatted(Thread.currentThread().getName(), threadName));
    }
  }

  private void rejectPendingResults() {
    pendingResults.forEach(result -> result.completeExceptionally(createRejection()));
  }

  private RejectedExecutionException createRejection() {
    return new RejectedExecutionException("event loop '%s' has stopped".formatted(threadName));
  }

  private synchronized LoopThread startThreadIfAbsent() {
    LoopThread current = thread;
    if (current == null) {
      try {
        current = new LoopThread(threadName, this::runThread, backend, tasks::isEmpty, onDemand);
      } catch (NoClassDefFoundError | IncompatibleClassChangeError error) {
        throw new IllegalStateException(
            "the jars of a server build need their own Netty 4.2 on the class path; the"
                + " tenure-client from `mvn install` works with any version",
            error);
      }
      current.start();
      thread = current;
    }
    return current;
  }

  private void runThread() {
    LoopThread current = startThreadIfAbsent(); // Waits until the starter has published it.
    HelperThreads.addRunningLoops(1);
    try {
      runUntilStoppedOrIdle(current);
    } finally {
      HelperThreads.addRunningLoops(-1);
    }
  }

  private boolean isIdle() {
    return openChannelCount.get() == 0
        && timers.isEmpty()
        && deferredTasks.isEmpty()
        && batchTasks.isEmpty();
  }

  /** Gives up the loop if it is idle. The next task then starts another thread. */
  private boolean detachIfIdle(LoopThread current) {
    // The poller may still hold the last events of a closed channel.
    while (isIdle() && current.ioLoop.runNow() > 0) {}
    if (!isIdle() && idleDecisions.isEmpty()) {
      return false;
    }
    synchronized (this) {
      if (isIdle()) {
        // A producer adds its task before it reads the thread, so one of the two sees the other.
        thread = null;
        thread = tasks.isEmpty() ? null : current;
      }
      idleDecisions.forEach(decision -> decision.complete(thread == null));
      idleDecisions.clear();
      return thread == null;
    }
  }

  private void runUntilStoppedOrIdle(LoopThread current) {
    boolean detached = false;
    try {
      while (!detached && !stopped && !closing) {
        try {
          runIteration(current);
          detached = onDemand && !closing && detachIfIdle(current);
        } catch (Throwable exception) {
          reportException(exception);
        }
      }
      if (detached) {
        current.closePoller();
        return;
      }
      stopped = true;
      current.closePoller();
      offloadLoop.close();
      if (socketThreads != null) {
        socketThreads.close();
      }
    } finally {
      if (!detached) {
        termination.complete(null);
        rejectPendingResults();
      }
    }
  }

  private void runIteration(LoopThread current) {
    ManualIoEventLoop ioLoop = current.ioLoop;
    long pollStartNanos = getNanos();
    long timerDelayNanos = timers.getNextDeadlineNanos() - pollStartNanos;
    boolean timerDue = timerDelayNanos <= 0;
    // A paced loop has slept instead, and may hold output and tasks for this iteration.
    boolean paced = pacer.isPacing();
    if (timerDue || paced) {
      ioLoop.runNow();
    } else {
      ioLoop.run(Math.min(timerDelayNanos, MAX_POLL_TIMEOUT_NANOS));
    }
    long pollEndNanos = pacingEnabled ? getNanos() : 0;
    ownTaskQueued = false;
    runQueuedTasks();
    if (paced) {
      runBatchTasks(); // The sync starts before the clients' calls are evaluated.
    }
    // A timer runs only after a recent poll that started past its deadline. After a process pause,
    // a timeout therefore sees the replies that arrived during the pause.
    if (timerDue) {
      timersPostponed = !timersPostponed && getNanos() - pollStartNanos > MAX_POLL_AGE_NANOS;
      if (!timersPostponed) {
        timers.runDueTimers(pollStartNanos, this::runTask);
      }
    }
    runDeferredTasks();
    if (pacingEnabled && !stopped && getNanos() - pollEndNanos >= MIN_SECOND_POLL_AGE_NANOS) {
      runSecondPoll(current);
    }
    long wakeNanos = pacingEnabled ? pacer.computeWakeNanos(pollStartNanos, getNanos()) : 0;
    boolean batching = pacer.isPacing() && !closing;
    if (!batching && !batchTasks.isEmpty()) {
      runBatchTasks();
      runDeferredTasks();
    }
    if (!stopped) {
      network.flushPriorityConnections();
      network.flushConnections();
      if (batching) {
        LockSupport.parkNanos(wakeNanos - getNanos());
      }
    }
  }

  /**
   * Adds to this iteration's writes the answers to what peers and workers have sent during its
   * evaluation. A call passes a loop three to six times, and new calls can wait for the next poll.
   * See journal/second-poll.md.
   */
  private void runSecondPoll(LoopThread current) {
    current.pollPeers();
    // A task of this loop continues long work, which must not delay the writes.
    if (!ownTaskQueued) {
      runQueuedTasks();
    }
    runDeferredTasks();
  }

  /**
   * Ends after {@link #MAX_POLL_AGE_NANOS}, so that a backlog of tasks delays neither responses nor
   * timers, such as those of renewals, however little CPU time the thread gets.
   */
  private void runQueuedTasks() {
    int taskCount = Math.min(tasks.size(), MAX_TASKS_PER_ITERATION);
    long startNanos = taskCount > TASKS_PER_CLOCK_READ ? getNanos() : 0;
    for (int index = 0; index < taskCount; index++) {
      if (index > 0
          && index % TASKS_PER_CLOCK_READ == 0
          && getNanos() - startNanos > MAX_POLL_AGE_NANOS) {
        return;
      }
      runTask(tasks.remove());
    }
  }

  private void runBatchTasks() {
    for (int count = batchTasks.size(); count > 0; count--) {
      runTask(batchTasks.remove());
    }
  }

  private void runDeferredTasks() {
    for (Runnable task = deferredTasks.poll(); task != null; task = deferredTasks.poll()) {
      runTask(task);
    }
  }
}

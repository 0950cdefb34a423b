package io.tenure.client.internal.call;

import io.tenure.client.ClientOptions;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.link.Link;
import io.tenure.client.internal.link.LinkListener;
import io.tenure.client.internal.link.NodeLink;
import io.tenure.client.internal.link.NodeLinks;
import io.tenure.client.internal.route.Bootstrap;
import io.tenure.client.internal.route.IdleMapFollower;
import io.tenure.client.internal.route.RouteTable;
import io.tenure.client.internal.support.ClientCounters;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.client.internal.support.Futures;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.channel.ChannelProvider;
import io.tenure.protocol.map.RouteNotice;
import io.tenure.protocol.map.RouteUpdate;
import io.tenure.protocol.request.NodeClock;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.RelayHint;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Address;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import io.tenure.runtime.ScheduledTask;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One client's deterministic core and its life cycle. Methods run on the event loop unless they are
 * documented as thread-safe.
 */
public final class ClientEngine {
  private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ClientRuntime runtime;
  private final EventLoop loop;
  private final ClientOptions options;
  private final long callTimeoutNanos;
  private final ClientCounters counters = new ClientCounters();
  private final BatchQueue batches;
  private final NodeLinks links;
  private final boolean callerView;
  private final Set<Runnable> closeListeners = new LinkedHashSet<>();
  private CompletableFuture<Void> connected = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private @Nullable Bootstrap bootstrap;
  private @Nullable RenewalScheduler renewalScheduler;
  private @Nullable RenewalBatcher renewalBatcher;
  private @Nullable CallDispatcher dispatcher;
  private @Nullable ResponseHandler responses;

  /** Null for a gateway's client, whose endpoints stay. */
  private @Nullable IdleMapFollower idleFollower;

  private volatile boolean closing;
  private int closeDelayCount;
  private boolean stopped;

  private volatile boolean slowStart;
  private volatile boolean jobRowsIncluded;

  public ClientEngine(ClientRuntime runtime, ClientOptions options) {
    this(runtime, options, null);
  }

  private ClientEngine(
      ClientRuntime runtime, ClientOptions options, @Nullable ChannelProvider channels) {
    this.callerView = channels != null;
    this.runtime = runtime;
    this.loop = runtime.loop();
    this.options = options;
    this.batches = new BatchQueue(loop, this::startCallInTurn);
    this.callTimeoutNanos = options.getCallTimeout().toNanos();
    this.links = new NodeLinks(runtime, options, counters, new LinkEvents(), channels);
  }

  /**
   * Returns a view of this connected engine for one caller of a gateway. It shares the map and the
   * dispatcher, and reaches the nodes with the caller's credential: calls on {@code channels}, and
   * feed streams on {@code network}. Thread-safe.
   */
  public ClientEngine createCallerView(Network network, ChannelProvider channels) {
    ClientEngine view = new ClientEngine(runtime.withNetwork(network), options, channels);
    view.links.pinClusterId(getClusterId());
    view.dispatcher = getDispatcher();
    view.responses = responses;
    return view;
  }

  public EventLoop getLoop() {
    return loop;
  }

  public NodeLinks getLinks() {
    return links;
  }

  /**
   * Runs {@code task} on the loop, after everything that the application has submitted so far.
   * Thread-safe.
   */
  public void submitInOrder(Runnable task) {
    runtime.submissions().submitTask(task, 0);
  }

  /** Returns the link to a node, directly or through a gateway, or null without its address. */
  public @Nullable NodeLink findLink(int nodeId) {
    Address address = getRoutes().findAddress(nodeId);
    return address == null || stopped ? null : links.getLink(nodeId, address);
  }

  /**
   * Call it after a call of a stream has timed out. It returns the failure that ends the stream if
   * this is a server's caller, and the partition's primary is up but does not answer this server.
   * Such a caller's calls are never forwarded, so it must move to another server.
   */
  public Optional<UnavailableException> findCutOffFailure(int partition) {
    int primary = getRoutes().getPrimary(partition);
    NodeLink link = links.findLink(primary);
    return callerView && link != null && link.isSuspected() && getRoutes().isUp(primary)
        ? Optional.of(
            new UnavailableException(
                "this server does not reach the primary of partition %d (%s); resume on another server"
                    .formatted(partition, link.describeFailure())))
        : Optional.empty();
  }

  public ClientOptions getOptions() {
    return options;
  }

  public UUID getClusterId() {
    return links.getClusterId();
  }

  public RouteTable getRoutes() {
    return getDispatcher().getRoutes();
  }

  /** Polls for a newer map. Repeated calls share one poll. */
  public void refreshMap() {
    if (!stopped) {
      getDispatcher().getWatcher().refreshMap(loop.getNanos());
      getDispatcher().getMonitor().scheduleTick();
    }
  }

  /**
   * Like {@link #refreshMap}, at the nodes that learn of a new primary of {@code partition} first.
   */
  public void watchPartition(int partition) {
    if (!stopped) {
      getDispatcher().getWatcher().watchPartition(partition, loop.getNanos());
      getDispatcher().getMonitor().scheduleTick();
    }
  }

  /**
   * Makes primaries confirm all later reads of this client. A client in a node's process needs
   * this, because its clock freezes together with the node's (R21). Thread-safe.
   */
  public void requireConfirmedReads() {
    loop.execute(() -> getDispatcher().requireConfirmedReads());
  }

  /**
   * Runs {@code listener} when closing starts. Closing waits briefly for the calls that it starts.
   */
  public void addCloseListener(Runnable listener) {
    closeListeners.add(listener);
  }

  /** Runs {@code abort} if closing has started, or starts before {@code future} completes. */
  public void abortOnClose(CompletableFuture<?> future, Runnable abort) {
    if (closing) {
      abort.run();
      return;
    }
    closeListeners.add(abort);
    var unused =
        future.whenComplete((value, failure) -> loop.execute(() -> closeListeners.remove(abort)));
  }

  public void removeCloseListener(Runnable listener) {
    closeListeners.remove(listener);
  }

  /** Thread-safe. */
  public boolean isClosing() {
    return closing;
  }

  /**
   * Runs a call that is retried under overload. The future completes on the loop, never
   * exceptionally: a timeout is a {@link Result.Failure}.
   */
  public CompletableFuture<Result> call(int partition, Operation operation) {
    CompletableFuture<Result> future = new CompletableFuture<>();
    startCall(partition, operation, Call.Priority.WINDOWED, future::complete);
    return future;
  }

  /**
   * Returns a future for user code that follows {@code source} on a callback thread. Thread-safe.
   */
  public <T extends @Nullable Object> CompletableFuture<T> publish(CompletableFuture<T> source) {
    return new Publication<>(this, source).start();
  }

  /**
   * Publishes a resource. If the user completes the future first, {@code source} is cancelled, or
   * else its value goes to {@code disposer}.
   */
  public <T> CompletableFuture<T> publish(
      CompletableFuture<T> source, Function<T, CompletableFuture<Void>> disposer) {
    return new Publication<>(this, source).start(disposer);
  }

  public ClientRuntime getRuntime() {
    return runtime;
  }

  public ClientCounters getCounters() {
    return counters;
  }

  public RenewalScheduler getRenewalScheduler() {
    if (renewalScheduler == null) {
      renewalScheduler = new RenewalScheduler(loop);
    }
    return renewalScheduler;
  }

  public RenewalBatcher getRenewalBatcher() {
    if (renewalBatcher == null) {
      renewalBatcher = new RenewalBatcher(this, loop);
    }
    return renewalBatcher;
  }

  public BatchQueue getBatches() {
    return batches;
  }

  /** Returns whether a started, ordered write to {@code partition} may still take effect. */
  public boolean hasUndecidedWrites(int partition) {
    return getDispatcher().hasUndecidedWrites(partition);
  }

  public long getCallTimeoutNanos() {
    return callTimeoutNanos;
  }

  public void startCall(
      int partition, Operation operation, Call.Priority priority, Consumer<Result> callback) {
    startCall(
        new Call(
            partition,
            operation,
            priority,
            callTimeoutNanos,
            (result, firstSendNanos) -> callback.accept(result)));
  }

  /** Starts {@code call}. Its listener never runs during this method. */
  public void startCall(Call call) {
    if (!call.ordered || !batches.offerWrite(call)) {
      startCallInTurn(call);
    }
  }

  /** Starts {@code call}, which no unstarted call of a queued batch precedes. */
  public void startCallInTurn(Call call) {
    if (stopped) {
      loop.execute(
          () ->
              call.listener.onResult(
                  new Result.Failure(ErrorCode.UNAVAILABLE, "the client is closed"), 0));
    } else {
      if (call.idempotencyKey != null) {

        call.deadlineNanos = call.idempotencyKey.deadlineNanos() - runtime.nanoTimeOffset();
      }
      call.callerLinks = callerView ? links : null;
      if (idleFollower != null) {
        idleFollower.onCall();
      }
      getDispatcher().startCall(call);
    }
  }

  /** See {@link io.tenure.client.system.Backups#includeJobRows}. */
  public void includeJobRows() {
    jobRowsIncluded = true;
  }

  public boolean includesJobRows() {
    return jobRowsIncluded;
  }

  /** See {@link io.tenure.client.system.Backups#enableSlowStart}. */
  public void enableSlowStart() {
    slowStart = true;
  }

  public boolean usesSlowStart() {
    return slowStart;
  }

  /** Makes this the client of one run of a restore. Call it before {@link #connect}. */
  public void setRestoreId(long restoreId) {
    links.setRestoreId(restoreId);
  }

  /** Fetches the first map. A failure ends this engine. Thread-safe. */
  public CompletableFuture<Void> connect() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    loop.execute(
        () ->
            Futures.addCallbacks(
                tryConnect(),
                result::complete,
                failure -> {
                  links.closeLinks();
                  result.completeExceptionally(failure);
                }));
    return result;
  }

  /** Fetches the first map. After a failure it may be called again. */
  public CompletableFuture<Void> tryConnect() {
    CompletableFuture<Void> attempt = new CompletableFuture<>();
    connected = attempt;
    bootstrap =
        new Bootstrap(
            loop,
            links.getEndpoints().stream().<Link>map(links::getEndpointLink).toList(),
            options.getConnectTimeout(),
            failure -> {
              links.discardEndpointLinks();
              attempt.completeExceptionally(failure);
            });
    bootstrap.runStep();
    return attempt;
  }

  /** Thread-safe and idempotent. */
  public CompletableFuture<Void> close() {
    closing = true;
    submitInOrder(
        () -> {
          List<Runnable> listeners = List.copyOf(closeListeners);
          closeListeners.clear();
          listeners.forEach(Runnable::run);
          if (renewalScheduler != null) {
            renewalScheduler.closeLeases();
          }
          drainIfReady();
        });
    return closed.copy();
  }

  /** Keeps a closing client's connections open until {@code work} has completed on the loop. */
  public void delayClose(CompletableFuture<?> work) {
    closeDelayCount++;
    var unused =
        work.whenComplete(
            (value, failure) -> {
              closeDelayCount--;
              drainIfReady();
            });
  }

  private void drainIfReady() {
    if (closeDelayCount > 0) {
      return;
    }
    if (callerView || dispatcher == null) {
      stopEngine();
      return;
    }
    ScheduledTask timeout = loop.schedule(CLOSE_TIMEOUT_NANOS, this::stopEngine);
    getDispatcher()
        .awaitDrained(
            () -> {
              if (getDispatcher().isDrained()) {
                timeout.cancel();
                stopEngine();
              }
            });
  }

  private void stopEngine() {
    stopped = true;
    if (bootstrap != null) {
      bootstrap.stop();
    } else if (callerView) {
      getDispatcher().removeCaller(links);
    } else {
      getDispatcher().stop();
    }
    if (idleFollower != null) {
      idleFollower.stop();
    }
    links.closeLinks();
    closed.complete(null);
  }

  /** Runs user code on a callback thread. Thread-safe. */
  public void runCallback(Runnable callback) {
    loop.execute(() -> runtime.callbackExecutor().execute(callback));
  }

  private CallDispatcher getDispatcher() {
    return Objects.requireNonNull(dispatcher, "the client has no map yet");
  }

  private final class LinkEvents implements LinkListener {
    @Override
    public boolean tryAdmitAttempt(Call call, long nowNanos) {
      return getDispatcher().getPacer().tryAdmit(call, nowNanos);
    }

    @Override
    public Request createAttempt(Call call, NodeClock clock, long nowNanos) {
      return getDispatcher().createAttempt(call, clock, nowNanos);
    }

    @Override
    public void onResponse(NodeLink link, Response response) {
      Objects.requireNonNull(responses).handleResponse(link, response);
      getDispatcher().sendDeferredCalls();
    }

    @Override
    public long findUnconfirmedMapVersion(long nowNanos) {
      return getDispatcher().getWatcher().findUnconfirmedVersion(nowNanos);
    }

    @Override
    public void onMapConfirmed(long nowNanos) {
      getDispatcher().getWatcher().markConfirmed(nowNanos);
    }

    @Override
    public void onMapUpdate(Link link, RouteUpdate update) {
      counters.mapFetches.incrementAndGet();
      if (dispatcher != null) {
        dispatcher.handleMapUpdate(update);
        if (idleFollower != null) {
          idleFollower.onMapUpdate();
        }
        return;
      }
      RouteTable routes = new RouteTable(update.partitionCount());
      routes.applyUpdate(update);
      Objects.requireNonNull(bootstrap).stop();
      bootstrap = null;
      links.completeBootstrap(link, routes.getAddressesByNodeId(), routes.getTerm());
      dispatcher = new CallDispatcher(loop, routes, links, counters);
      responses = new ResponseHandler(loop, dispatcher, links, counters);
      if (links.findGatewayLink() == null) {
        idleFollower = new IdleMapFollower(loop, routes, links, dispatcher.getWatcher());
      }
      connected.complete(null);
    }

    @Override
    public void onRouteNotice(Link link, RouteNotice notice) {
      getDispatcher().handleRouteNotice(link, notice);
    }

    @Override
    public void onRelayHint(RelayHint hint) {
      getDispatcher().handleRelayHint(hint);
    }

    @Override
    public void onAttemptsRejected(NodeLink link) {
      getDispatcher().handleRejection(link);
    }

    @Override
    public void onDisconnect(Link link) {
      if (idleFollower != null) {
        idleFollower.onDisconnect(link);
      }
      if (dispatcher != null && link instanceof NodeLink nodeLink) {
        // A gateway has too many calls to search them whenever an idle caller leaves.
        if (!callerView || dispatcher.hasCalls(links)) {
          dispatcher.handleDisconnect(nodeLink);
        }
      } else if (bootstrap != null) {
        bootstrap.handleDisconnect();
      }
    }

    @Override
    public void onTicksNeeded() {
      if (callerView && !stopped) {
        getDispatcher().addStreamingCaller(links);
      }
      getDispatcher().getMonitor().scheduleTick();
    }
  }
}

package io.tenure.verification.harness;

import io.tenure.runtime.Address;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import io.tenure.runtime.ScheduledTask;
import io.tenure.transport.NettyEventLoop;
import java.io.Closeable;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** One simulated process's share of a real event loop. Use it on that loop only. */
final class KillableRuntime implements EventLoop, Network {
  private final NettyEventLoop loop;
  private final Network network;
  private final Set<Connection> connections = Collections.newSetFromMap(new WeakHashMap<>());
  private final UnaryOperator<ConnectionHandler> handlerWrapper;
  private boolean killed;

  KillableRuntime(
      NettyEventLoop loop, Network network, UnaryOperator<ConnectionHandler> handlerWrapper) {
    this.handlerWrapper = handlerWrapper;
    this.loop = loop;
    this.network = network;
  }

  /** Closes the process's connections, and drops its tasks and timers. */
  void kill() {
    killed = true;
    connections.forEach(Connection::close);
  }

  @Override
  public long getWallMillis() {
    return loop.getWallMillis();
  }

  @Override
  public long getNanos() {
    return loop.getNanos();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(guardTask(task));
  }

  @Override
  public void defer(Runnable task) {
    loop.defer(guardTask(task));
  }

  @Override
  public ScheduledTask schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, guardTask(task));
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    Connection connection = network.connect(address, handlerWrapper.apply(handler));
    connections.add(connection);
    return connection;
  }

  @Override
  public Closeable listen(Address address, Function<Connection, ConnectionHandler> acceptor) {
    throw new UnsupportedOperationException("a simulated process cannot listen on " + address);
  }

  private Runnable guardTask(Runnable task) {
    return () -> {
      if (!killed) {
        task.run();
      }
    };
  }
}

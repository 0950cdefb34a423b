package io.tenure.client.internal.call;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.client.internal.support.SharedMemoryLimit;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Address;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import java.io.Closeable;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A client with many stalled calls must leave its event loop free for renewals. */
class OverloadedClientTest {
  private static final int CALL_COUNT = 20_000;

  private final ScriptedCluster cluster = new ScriptedCluster();

  /** Each watch allocates a message, so allocation counts the watches without a timer. */
  @Test
  void watchesStalledPartitionOncePerTickAndNotPerCall() {
    TenureClient client = cluster.connect();
    String key = cluster.getKey(0);
    List<CompletableFuture<Long>> puts = new ArrayList<>();
    for (int i = 0; i < CALL_COUNT; i++) {
      puts.add(client.putAsync(key, "a"));
    }
    cluster.simulation.runFor(ofSeconds(1));
    assertThat(cluster.nodes.get(1).routeWatches).hasSize(1);

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    cluster.simulation.runFor(ofSeconds(1));
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(puts).noneMatch(CompletableFuture::isDone);
    assertThat(allocatedBytes / CALL_COUNT).as("bytes per call in ten ticks").isLessThan(50);
  }

  @Test
  void repeatsGetsWhoseValuesWouldExceedTheResultMemory() {
    byte[] value = new byte[64 << 10];
    cluster.script = attempt -> new Result.Found(value, 0, value.length, 1, 1, 0, 0);
    SharedMemoryLimit memory = new SharedMemoryLimit(4L * value.length);
    ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
    boolean[] callbacksBlocked = {false};
    EventLoop loop = cluster.clientProcess.getEventLoop();
    Executor executor =
        callback -> (callbacksBlocked[0] ? (Executor) callbacks::add : loop).execute(callback);
    ClientRuntime runtime =
        new ClientRuntime(
            loop,
            cluster.clientProcess.getNetwork(),
            executor,
            loop::execute,
            () -> 0,
            null,
            memory,
            memory);
    TenureClient client =
        cluster.await(Clients.connectAsync(runtime, ScriptedCluster.createOptions()));
    callbacksBlocked[0] = true;

    var gets = Stream.generate(() -> client.getAsync(cluster.getKey(0))).limit(40).toList();
    cluster.simulation.runFor(ofSeconds(1));
    assertThat(callbacks).hasSize(4);

    callbacksBlocked[0] = false;
    callbacks.forEach(loop::execute);
    assertThat(gets).allMatch(get -> cluster.await(get).isPresent());
    assertThat(memory.getUsedBytes()).isZero();
  }

  @Test
  void prioritizesResponsesOverOtherInput() {
    List<String> methodNames = new ArrayList<>();
    Network network =
        new Network() {
          @Override
          public Connection connect(Address address, ConnectionHandler handler) {
            Connection connection = cluster.clientProcess.getNetwork().connect(address, handler);
            return (Connection)
                Proxy.newProxyInstance(
                    Connection.class.getClassLoader(),
                    new Class<?>[] {Connection.class},
                    (proxy, method, arguments) -> {
                      methodNames.add(method.getName());
                      return method.invoke(connection, arguments);
                    });
          }

          @Override
          public Closeable listen(
              Address address, Function<Connection, ConnectionHandler> acceptor) {
            throw new UnsupportedOperationException("a client does not listen");
          }
        };

    cluster.await(
        Clients.connectAsync(
            cluster.clientProcess.getEventLoop(), network, ScriptedCluster.createOptions()));

    assertThat(methodNames).contains("prioritizeInput");
  }
}

package io.tenure.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelPromise;
import io.netty.channel.ConnectTimeoutException;
import io.tenure.runtime.CloseReason;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens one connection's socket to whichever address of a host accepts first. As in RFC 8305, the
 * next attempt starts when one fails or is slow.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive through listeners.
final class SocketConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;
  private static final long ATTEMPT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final NettyEventLoop loop;
  private final IoBackend backend;
  private final List<InetSocketAddress> addresses;
  private final int firstIndex;
  private final NettyConnection connection;
  private final Consumer<Channel> onConnected;
  private final List<Channel> pendingChannels = new ArrayList<>(1);
  private int startedCount;
  private boolean finished;

  /** Of the resolver's first address, on which a server listens if it can. */
  private @Nullable Throwable reportedFailure;

  /** {@code onConnected} runs before the channel's pipeline learns that it is active. */
  SocketConnector(
      NettyEventLoop loop,
      IoBackend backend,
      List<InetSocketAddress> addresses,
      int firstIndex,
      NettyConnection connection,
      Consumer<Channel> onConnected) {
    this.loop = loop;
    this.backend = backend;
    this.addresses = addresses;
    this.firstIndex = firstIndex;
    this.connection = connection;
    this.onConnected = onConnected;
  }

  void startNextAttempt() {
    if (finished || startedCount == addresses.size()) {
      return;
    }
    int index = (firstIndex + startedCount++) % addresses.size();

    Channel channel;
    try {
      channel = backend.createChannel();
    } catch (ChannelException exception) {
      connection.closeWithReason(CloseReason.UNREACHABLE, exception.toString());
      return;
    }
    pendingChannels.add(channel);
    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    loop.registerChannel(channel);

    if (startedCount < addresses.size()) {
      loop.schedule(ATTEMPT_DELAY_NANOS, this::startNextAttempt);
    }
    ChannelPromise promise = channel.newPromise();
    promise.addListener(result -> completeAttempt(channel, index, result.cause()));
    channel.connect(addresses.get(index), promise);
  }

  void cancelAttempts() {
    finished = true;
    pendingChannels.forEach(Channel::close);
    pendingChannels.clear();
  }

  private void completeAttempt(Channel channel, int index, @Nullable Throwable failure) {
    if (finished) {
      return;
    }
    pendingChannels.remove(channel);
    if (failure == null) {
      cancelAttempts();
      onConnected.accept(channel);
      return;
    }

    channel.close();
    if (index == 0) {
      reportedFailure = failure;
    }
    if (startedCount < addresses.size()) {
      startNextAttempt();
    } else if (pendingChannels.isEmpty() && reportedFailure != null) {
      reportFailure(reportedFailure);
    }
  }

  /** The message of a system error may be translated, so its number or its class decides. */
  private void reportFailure(Throwable failure) {
    String detail = String.valueOf(failure.getMessage());
    boolean refused =
        backend == IoBackend.EPOLL
            ? detail.contains("error(-111)")
            : failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException);
    if (refused) {
      connection.closeWithReason(CloseReason.REFUSED, "connection refused");
    } else {
      connection.closeWithReason(
          detail.contains("error(-104)") ? CloseReason.RESET : CloseReason.UNREACHABLE, detail);
    }
  }
}

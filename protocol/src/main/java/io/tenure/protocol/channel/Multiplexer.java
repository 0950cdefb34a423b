package io.tenure.protocol.channel;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.access.Principal;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.PeerAddresses;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries {@link Channel}s on one connection, whose handler passes its events here. Only the end
 * that connected opens channels. While the connection is unwritable, they share it by deficit round
 * robin.
 *
 * <p>The low bits of a channel id index a table. The rest is a serial number, so that a late frame
 * of a closed channel never reaches the next one with that index.
 */
public final class Multiplexer {
  private static final int INDEX_BITS = 20;

  /** The most channels that one connection carries at a time. */
  public static final int MAX_CHANNELS = 1 << INDEX_BITS;

  private static final int QUANTUM_BYTES = 16 << 10;
  private static final long[] NO_IDS = {};

  private final EventLoop loop;
  private final Connection connection;
  private final BitSet usedIndexes = new BitSet();
  private final Set<Channel> backloggedChannels = new LinkedHashSet<>();
  private @Nullable Channel[] channels = new Channel[0];

  /** Counts the accepted channels that run with a bound credential. */
  private final Map<Integer, Integer> channelCountsByCredential = new HashMap<>(0);

  /**
   * By index, the last started channel that this end has closed. The opener's second start may
   * cross the close, and must not open the channel again.
   */
  private long[] abortedStartIds = NO_IDS;

  private @Nullable String peerAddress;
  private int channelCount;
  private long queuedBytes;
  private long lastSerialNumber;
  private boolean closed;

  public Multiplexer(EventLoop loop, Connection connection) {
    this.loop = loop;
    this.connection = connection;
  }

  /**
   * Opens a channel to a node. A failure arrives as {@link ConnectionHandler#onClose}. See {@link
   * ChannelOpen} for the parameters.
   */
  public Channel openChannel(
      int targetNodeId, int credentialIndex, boolean urgent, ConnectionHandler handler) {
    return openChannel(targetNodeId, credentialIndex, urgent, "", handler);
  }

  /** Opens a channel for the caller at {@code callerAddress}. */
  public Channel openChannel(
      int targetNodeId,
      int credentialIndex,
      boolean urgent,
      String callerAddress,
      ConnectionHandler handler) {
    Channel channel = createChannel(handler);
    if (tryAddOpenedChannel(channel)) {
      connection.send(
          new ChannelOpen(channel.id, targetNodeId, credentialIndex, urgent, callerAddress));
    }
    return channel;
  }

  /** Like {@link #openChannel}, for a single call without a handshake. */
  public Channel startChannel(ChannelStart start, ConnectionHandler handler) {
    Channel channel = createChannel(handler);
    channel.markStarted(start, /* isOpener= */ true);
    if (tryAddOpenedChannel(channel)) {
      connection.send(start.withChannel(channel.id, /* newKeep= */ false));
    }
    return channel;
  }

  private Channel createChannel(ConnectionHandler handler) {
    long id = ++lastSerialNumber << INDEX_BITS | getIndex(usedIndexes.nextClearBit(0));
    Channel channel = new Channel(this, id, ChannelOpen.OWN_CREDENTIAL, Principal.UNRESTRICTED, "");
    channel.setHandler(handler);
    return channel;
  }

  private boolean tryAddOpenedChannel(Channel channel) {
    if (!closed && channelCount < MAX_CHANNELS) {
      addChannel(getIndex(channel.id), channel);
      return true;
    }
    String detail =
        closed
            ? "the shared connection is closed"
            : "the connection has reached its limit of %d channels".formatted(MAX_CHANNELS);
    channel.markRejected();
    loop.execute(() -> channel.handleClose(CloseReason.UNREACHABLE, detail));
    return false;
  }

  /**
   * Accepts a channel whose peer is {@code principal}. The caller sets its handler or closes it.
   *
   * @throws MalformedDataException if its index is in use or not below {@code maxChannelCount}
   */
  public Channel acceptChannel(ChannelOpen open, Principal principal, int maxChannelCount) {
    return acceptChannel(
        open.channelId(), open.credentialIndex(), open.callerAddress(), principal, maxChannelCount);
  }

  /**
   * Keeps the channel that {@code start} names. If there is none, it first accepts one like {@link
   * #acceptChannel} and passes it to {@code acceptor}, which sets its handler or rejects it.
   */
  public void handleStart(
      ChannelStart start, Principal principal, int maxChannelCount, Consumer<Channel> acceptor) {
    int index = getIndex(start.channelId());
    if (index < abortedStartIds.length && abortedStartIds[index] == start.channelId()) {
      return;
    }
    Channel channel = findChannel(start.channelId());
    if (channel == null || channel.isAnswered()) {
      channel =
          acceptChannel(
              start.channelId(),
              start.credentialIndex(),
              start.callerAddress(),
              principal,
              maxChannelCount);
      channel.markStarted(start, /* isOpener= */ false);
      acceptor.accept(channel);
    }
    if (start.keep()) {
      channel.markKept();
    }
  }

  private Channel acceptChannel(
      long id, int credentialIndex, String callerAddress, Principal principal, int maxCount) {
    int index = getIndex(id);
    Channel previous = index < channels.length ? channels[index] : null;
    if (previous != null && previous.isAnswered()) {
      previous.flushAndRelease();
    }
    if (index >= maxCount || usedIndexes.get(index)) {
      throw new MalformedDataException(
          "channel index %d is in use or exceeds the limit of %d channels per connection"
              .formatted(index, maxCount));
    }
    if (peerAddress == null) {
      peerAddress = connection.getPeerAddress();
    }
    Channel channel =
        new Channel(
            this,
            id,
            credentialIndex,
            principal,
            PeerAddresses.formatForwarded(callerAddress, peerAddress));
    addChannel(index, channel);
    return channel;
  }

  /** Returns false, and reads nothing, unless the frame is an envelope or closes a channel. */
  public boolean handleFrame(int type, ByteReader body) {
    if (type == FrameTypes.ENVELOPE) {
      Channel channel = findChannel(body.readVarLong());
      if (channel != null) {
        channel.handleFrame(body.readByte(), body);
      }
    } else if (type == ConnectionHandler.DISCARDED_FRAME) {
      // Only the envelope's channel loses a frame.
      if (body.readByte() != FrameTypes.ENVELOPE) {
        throw new MalformedDataException("no memory for a frame that is not an envelope");
      }
      Channel channel = findChannel(body.readVarLong());
      if (channel != null) {
        channel.handleFrame(type, body);
      }
    } else if (type == FrameTypes.CHANNEL_CLOSE) {
      ChannelClose frame = ChannelClose.decode(body);
      Channel channel = findChannel(frame.channelId());
      if (channel != null) {
        channel.handleClose(frame.reason(), frame.detail());
      }
    } else {
      return false;
    }
    return true;
  }

  /** Writes the channels' backlogs. */
  public void handleWritable() {
    while (!backloggedChannels.isEmpty() && connection.isWritable()) {
      Channel channel = backloggedChannels.iterator().next();
      backloggedChannels.remove(channel);
      channel.writeBacklog(QUANTUM_BYTES);
    }
  }

  /** Reports the end of the connection to every channel's handler, before it returns. */
  public void handleClose(CloseReason reason, String detail) {
    closed = true;
    for (Channel channel : channels) {
      if (channel != null) {
        channel.handleClose(reason, detail);
      }
    }
  }

  void abortChannels(Set<Integer> credentialIndexes, String detail) {
    if (credentialIndexes.stream().noneMatch(channelCountsByCredential::containsKey)) {
      return;
    }
    for (Channel channel : channels) {
      if (channel != null && credentialIndexes.contains(channel.credentialIndex)) {
        channel.abort(CloseReason.RESET, detail);
      }
    }
  }

  public int getChannelCount() {
    return channelCount;
  }

  /** Returns the queued bytes of the connection and of all channels. */
  public long getQueuedBytes() {
    return queuedBytes + connection.getQueuedBytes();
  }

  EventLoop getLoop() {
    return loop;
  }

  Connection getConnection() {
    return connection;
  }

  boolean canWriteDirectly() {
    return backloggedChannels.isEmpty() && connection.isWritable();
  }

  void addBackloggedChannel(Channel channel) {
    backloggedChannels.add(channel);
  }

  /** The release calls the channel's handler, which is still sending the answer. */
  void deferRelease(Channel channel) {
    loop.defer(channel::releaseIfWritten);
  }

  void recordAbortedStart(Channel channel) {
    if (abortedStartIds.length < channels.length) {
      abortedStartIds = Arrays.copyOf(abortedStartIds, channels.length);
    }
    abortedStartIds[getIndex(channel.id)] = channel.id;
  }

  void addQueuedBytes(int byteCount) {
    queuedBytes += byteCount;
  }

  void removeChannel(Channel channel) {
    int index = getIndex(channel.id);
    channels[index] = null;
    usedIndexes.clear(index);
    channelCount--;
    if (channel.credentialIndex != ChannelOpen.OWN_CREDENTIAL) {
      channelCountsByCredential.computeIfPresent(
          channel.credentialIndex, (unused, count) -> count == 1 ? null : count - 1);
    }
    if (!backloggedChannels.isEmpty()) { // An object's first hash is a call into the JVM.
      backloggedChannels.remove(channel);
    }
  }

  private void addChannel(int index, Channel channel) {
    if (index >= channels.length) {
      channels = Arrays.copyOf(channels, Math.max(index + 1, 2 * channels.length));
    }
    channels[index] = channel;
    usedIndexes.set(index);
    channelCount++;
    if (channel.credentialIndex != ChannelOpen.OWN_CREDENTIAL) {
      channelCountsByCredential.merge(channel.credentialIndex, 1, Integer::sum);
    }
  }

  private @Nullable Channel findChannel(long channelId) {
    int index = getIndex(channelId);
    Channel channel = index < channels.length ? channels[index] : null;
    return channel != null && channel.id == channelId ? channel : null;
  }

  private static int getIndex(long channelId) {
    return (int) channelId & (MAX_CHANNELS - 1);
  }
}

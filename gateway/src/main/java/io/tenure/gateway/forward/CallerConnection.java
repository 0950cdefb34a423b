package io.tenure.gateway.forward;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.access.AuthenticationException;
import io.tenure.protocol.access.Delegation;
import io.tenure.protocol.access.DelegationRequest;
import io.tenure.protocol.channel.Channel;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A caller's accepted connection, with its credential. It holds the caller's first frames while the
 * gateway waits for a delegation.
 */
abstract class CallerConnection implements ConnectionHandler {
  /** Holds a feed reader's first request for each of the most partitions. */
  private static final int MAX_EARLY_BYTES = 1 << 20;

  private static final int EARLY_FRAME_OVERHEAD_BYTES = 32;

  @SuppressWarnings("ArrayRecordComponent")
  private record EarlyFrame(int type, byte[] body) {}

  final Forwarder forwarder;
  final Connection connection;

  private @Nullable CallerCredential credential;
  private List<EarlyFrame> earlyFrames = List.of();
  private int earlyBytes;
  private boolean closed;

  CallerConnection(Forwarder forwarder, Connection connection) {
    if (connection instanceof Channel) {
      throw new MalformedDataException("a channel cannot carry channels");
    }
    this.forwarder = forwarder;
    this.connection = connection;
  }

  /** Runs once the credential is known, before any {@link #handleFrame}. */
  abstract void handleStart();

  abstract void handleFrame(int type, ByteReader body);

  /** Closes what the connection has opened. */
  abstract void handleEnd();

  /** Returns this handler, after it has looked up or requested the credential. */
  final ConnectionHandler start() {
    forwarder.addCaller(this);
    credential = forwarder.getCredentials().addHolder(connection);
    if (credential == null) {
      earlyFrames = new ArrayList<>();
      connection.send(new DelegationRequest());
    } else {
      handleStart();
    }
    return this;
  }

  final CallerCredential getCredential() {
    return Objects.requireNonNull(credential);
  }

  @Override
  public final void onFrame(int type, ByteReader body) {
    if (type == FrameTypes.DELEGATION) {
      handleDelegation(Delegation.decode(body));
    } else if (credential != null) {
      handleFrame(type, body);
    } else {
      earlyBytes += body.getRemaining() + EARLY_FRAME_OVERHEAD_BYTES;
      if (earlyBytes > MAX_EARLY_BYTES) {
        throw new MalformedDataException(
            "%d bytes precede the delegation; the limit is %d"
                .formatted(earlyBytes, MAX_EARLY_BYTES));
      }
      earlyFrames.add(new EarlyFrame(type, body.readRaw(body.getRemaining())));
    }
  }

  @Override
  public final void onClose(CloseReason reason, String detail) {
    close();
  }

  final void refuse(ErrorCode code, String message) {
    connection.send(new Refusal(code, message));
    close();
  }

  /**
   * Passes on a node's {@code refusal} of a handshake to {@code target}. If it has {@code
   * credentialCode}, this may instead close all connections with the credential, as a node closes a
   * direct client's.
   */
  final void handleRefusal(Refusal refusal, ErrorCode credentialCode, Connection target) {
    if (refusal.code() == credentialCode
        && forwarder.getCredentials().tryStartReconnect(getCredential())) {
      forwarder.closeHolders(getCredential());
    } else {
      target.send(refusal);
    }
  }

  final void close() {
    if (!closed) {
      closed = true;
      connection.close();
      handleEnd();
      if (credential != null) {
        forwarder.getCredentials().removeHolder(credential, connection);
      }
      forwarder.removeCaller(this);
    }
  }

  private void handleDelegation(Delegation delegation) {
    try {
      forwarder.getCredentials().addDelegation(connection, delegation);
    } catch (AuthenticationException exception) {
      AuditLog.recordEvent(
          AuditLog.Event.CREDENTIAL_REFUSED, connection, String.valueOf(exception.getMessage()));
      if (credential == null) {
        refuse(ErrorCode.NOT_AUTHORIZED, String.valueOf(exception.getMessage()));
      } else {
        close(); // The caller may have signed with a certificate that is newer than the connection.
      }
      return;
    }
    if (credential == null) {
      credential = Objects.requireNonNull(forwarder.getCredentials().addHolder(connection));
      List<EarlyFrame> frames = earlyFrames;
      earlyFrames = List.of();
      handleStart();
      for (int index = 0; index < frames.size() && !closed; index++) {
        handleFrame(frames.get(index).type, new ByteReader(frames.get(index).body));
      }
    }
  }
}

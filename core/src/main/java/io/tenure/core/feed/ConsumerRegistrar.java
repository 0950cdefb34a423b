package io.tenure.core.feed;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.Slots;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.access.Permission;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.feed.ConsumerRegister;
import io.tenure.protocol.feed.ConsumerRegistered;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.runtime.Connection;
import io.tenure.runtime.Sha256;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Forwards a client's registration of a named consumer to the managers. */
public final class ConsumerRegistrar {
  private final BiConsumer<byte[], Consumer<byte[]>> adminForwarder;

  /** {@code adminForwarder} sends an encoded {@link AdminRequest}, and always passes on a reply. */
  public ConsumerRegistrar(BiConsumer<byte[], Consumer<byte[]>> adminForwarder) {
    this.adminForwarder = adminForwarder;
  }

  void handleRequest(Connection connection, ConsumerRegister request) {
    byte[] prefix = Keys.getConsumerKeyPrefix(request.name()).getBytes(StandardCharsets.UTF_8);
    Principal principal = Principal.getPeer(connection);
    if (!principal.hasPermission(Permission.WRITE, prefix)) {
      connection.send(
          new Refusal(
              ErrorCode.NOT_AUTHORIZED,
              AuditLog.recordDenial(
                  connection, principal.describeDenial(Permission.WRITE, prefix))));
      return;
    }
    adminForwarder.accept(
        AdminRequest.newBuilder()
            .setRegisterConsumer(Slots.getSlot(prefix))
            .setConsumerNameHash(ByteBuffer.wrap(Sha256.createDigest().digest(prefix)).getLong())
            .build()
            .toByteArray(),
        payload -> {
          AdminReply reply = ManagerMessages.parseMessage(AdminReply.parser(), payload);
          connection.send(
              reply.hasError()
                  ? new Refusal(ErrorCode.UNAVAILABLE, reply.getError().getMessage())
                  : new ConsumerRegistered(
                      reply.getConsumerLoss().getRecoveryIndex(),
                      reply.getConsumerLoss().getRestoreIndex()));
        });
  }
}

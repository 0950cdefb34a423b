package io.tenure.core.manager.link;

import io.tenure.core.manager.ManagerLink;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;

/**
 * Passes the exchanges of the other site's manager leader to this site's, so that a site needs only
 * the addresses of the other's nodes.
 */
public final class SiteRelay implements Acceptor.Service {
  private final ManagerLink manager;

  public SiteRelay(ManagerLink manager) {
    this.manager = manager;
  }

  @Override
  public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
    return new ConnectionHandler() {
      @Override
      public void onFrame(int type, ByteReader body) {
        if (type != FrameTypes.ADMIN) {
          throw new MalformedDataException(
              "frame type %d is not valid from another site".formatted(type));
        }
        AdminMessage request = AdminMessage.decode(body);
        if (hello.clusterId().equals(Hello.ANY_CLUSTER)
            || !ManagerMessages.parseMessage(AdminRequest.parser(), request.payload())
                .hasSiteExchange()) {
          throw new MalformedDataException(
              "another site must name its cluster id, and may send only a site exchange");
        }
        if (connection.getQueuedBytes() > Connection.MAX_FRAME_BYTES) {
          connection.close();
          return;
        }
        manager.forwardAdminRequest(
            request.payload(),
            reply -> connection.send(new AdminMessage(request.sequence(), reply)));
      }

      @Override
      public void onClose(CloseReason reason, String detail) {}
    };
  }
}

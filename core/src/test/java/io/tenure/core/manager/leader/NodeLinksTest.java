package io.tenure.core.manager.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.proto.ReplicaReport;
import io.tenure.core.replication.HistoryState;
import io.tenure.runtime.Connection;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

final class NodeLinksTest {
  private final ClusterFixture cluster = ClusterFixture.createPlaced(2, 3);
  private final NodeLinks links = new NodeLinks(cluster.state, 0);

  @Test
  void ignoresReportThatPrecedesJoin() {
    attachSession(
        ReplicaReport.newBuilder().setInSyncPartitions(ByteString.copyFrom(new byte[] {1})));

    assertThat(links.getHistoryState(0, 0)).isEqualTo(HistoryState.COMPLETE);
    assertThat(links.getHistoryState(0, 1)).isEqualTo(HistoryState.MISSING);
  }

  @Test
  void acceptsReportOfEarlierBuild() {
    attachSession(ReplicaReport.newBuilder());

    assertThat(links.getHistoryState(0, 1)).isEqualTo(HistoryState.COMPLETE);
  }

  private void attachSession(ReplicaReport.Builder report) {
    Connection unusedConnection =
        (Connection)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Connection.class}, (_, _, _) -> null);
    NodeSession session = new NodeSession(unusedConnection, true, 0, _ -> {});
    session.hasHeartbeat = true;
    session.replicas = report.build();
    links.attachSession(session, cluster.state.getMember(0));
  }
}

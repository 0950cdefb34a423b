package io.tenure.verification.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.transport.NettyEventLoop;
import io.tenure.verification.ClusterExtension;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs commands whose first endpoint, or first address of a name, is unusable. */
@Timeout(120)
class EndpointsTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER = new ClusterExtension(3, 4, Map.of(), /* secure= */ false);

  private final Address node = Address.parseList(CLUSTER.getCluster().getEndpoints()).getFirst();

  @ParameterizedTest
  @ValueSource(strings = {"put key value", "partition show 0"})
  void skipsRefusingAndSilentAddressesOfName(String command, @TempDir Path directory)
      throws Exception {
    Path hostsFile =
        Files.writeString(
            directory.resolve("hosts"), "127.0.0.2 store\n127.0.0.3 store\n127.0.0.1 store\n");
    // Like the socket of a paused node, it completes connections and never reads.
    try (var _ = new ServerSocket(node.port(), 8, InetAddress.getByName("127.0.0.3"));
        CommandProcesses commands = new CommandProcesses("store:" + node.port())) {
      ProcessBuilder builder = commands.createCommand(command + " --timeout 30s");
      builder.command().add(1, "-Djdk.net.hosts.file=" + hostsFile);
      Process process = commands.startProcess(builder);
      String output = process.inputReader().readAllAsString();
      assertThat(process.waitFor()).as(output).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"put key value", "partition show 0"})
  void skipsEndpointThatRefusesTheCredential(String command) throws Exception {
    Address refusing = new Address("127.0.0.2", node.port());
    try (NettyEventLoop loop = NettyEventLoop.start("refusing");
        CommandProcesses commands = new CommandProcesses(refusing + "," + node)) {
      loop.submit(() -> loop.getNetwork().listen(refusing, RefusingHandler::new)).get();
      commands.runCommand(0, command);
      commands.runCommand(4, command + " --endpoints " + refusing);
    }
  }

  private record RefusingHandler(Connection connection) implements ConnectionHandler {
    @Override
    public void onFrame(int type, ByteReader body) {
      connection.send(new Refusal(ErrorCode.NOT_AUTHORIZED, "the access file is outdated"));
    }

    @Override
    public void onClose(CloseReason reason, String detail) {}
  }
}

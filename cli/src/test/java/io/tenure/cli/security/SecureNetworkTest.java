package io.tenure.cli.security;

import static io.tenure.cli.security.SecureCluster.DISTANT_EXPIRY;
import static io.tenure.cli.security.SecureCluster.exchangeFrames;
import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.netty.util.concurrent.DefaultPromise;
import io.tenure.client.Credentials;
import io.tenure.client.internal.support.TlsCredentials;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import io.tenure.runtime.Network;
import io.tenure.runtime.Worker;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import io.tenure.transport.NettyEventLoop;
import io.tenure.transport.PemFile;
import io.tenure.transport.TlsContexts;
import java.io.IOException;
import java.lang.reflect.Array;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

/** Checks the transport's behavior under TLS against an echo server on a real socket. */
@Timeout(120)
class SecureNetworkTest {
  private static final Hello HELLO = new Hello(Hello.ANY_CLUSTER, Role.CLIENT, Member.NONE);
  private static final String ECHOED = "frame of type " + FrameTypes.HELLO;

  private final NettyEventLoop serverLoop = NettyEventLoop.start("test-server");
  private final NettyEventLoop clientLoop = NettyEventLoop.start("test-client");
  private final BlockingQueue<Object> clientEvents = new LinkedBlockingQueue<>();

  @TempDir Path directory;
  private SecurityDirectory security;
  private ServerSecurity serverSecurity;
  private Credentials admin;
  private Address address;

  @BeforeEach
  void startServer() throws Exception {
    security = createSecurityDirectory("first");
    admin = Credentials.certificate(security.getCaFile(), security.getCertificateFile("admin"));
    address = startEchoServer(createServerNetwork(serverLoop, CertificateKind.NODE));
  }

  @AfterEach
  void stopLoops() {
    clientLoop.close();
    serverLoop.close();
  }

  @Test
  void carriesLargeFramesAndReportsBackPressure() throws Exception {
    byte[] payload = new byte[3 << 20];
    new SplittableRandom(1).nextBytes(payload);
    sendFrames(
        TlsCredentials.createNetwork(clientLoop, admin),
        new AdminMessage(1, payload),
        new AdminMessage(2, payload));
    assertThat(List.of(clientEvents.take(), clientEvents.take(), clientEvents.take()))
        .containsExactlyInAnyOrder("writable", ByteBuffer.wrap(payload), ByteBuffer.wrap(payload));
  }

  @Test
  void reportsADeadServerAsResetAndThenAsRefused() throws Exception {
    sendFrames(TlsCredentials.createNetwork(clientLoop, admin), new AdminMessage(1, new byte[1]));
    assertThat(clientEvents.take()).isInstanceOf(ByteBuffer.class);
    serverLoop.close();
    assertThat(clientEvents.take()).isEqualTo(CloseReason.RESET);
    assertThat(exchangeFrames(address, admin, HELLO)).startsWith("REFUSED");
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void reportsADeathDuringTheHandshakeAsReset(boolean readsFirst, boolean abortive)
      throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", server.getLocalPort());
      sendFrames(TlsCredentials.createNetwork(clientLoop, admin));
      try (Socket socket = server.accept()) {
        socket.setSoLinger(abortive, 0);
        if (readsFirst) {
          assertThat(socket.getInputStream().read(new byte[8192])).isPositive();
        }
      }
      assertThat(clientEvents.take()).isEqualTo(CloseReason.RESET);
    }
  }

  /** The reset has to arrive before the loop sees the connection, so the loop is held up. */
  @Test
  void logsNothingForAResetBeforeTheHandshake() throws Exception {
    Logger logger = (Logger) LoggerFactory.getLogger(DefaultPromise.class);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    logger.addAppender(appender);
    logger.setLevel(Level.WARN);
    Network network = TlsCredentials.createNetwork(clientLoop, admin);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", server.getLocalPort());
      for (int i = 0; i < 10; i++) {
        clientLoop.execute(
            () -> {
              sendFrames(network);
              clientLoop.execute(() -> LockSupport.parkNanos(20_000_000));
            });
        try (Socket socket = server.accept()) {
          socket.setSoLinger(true, 0);
        }
        assertThat(clientEvents.take()).isEqualTo(CloseReason.RESET);
      }
    } finally {
      logger.detachAppender(appender);
      logger.setLevel(null);
    }
    assertThat(appender.list).isEmpty();
  }

  @Test
  void completesMoreHandshakesThanRunConcurrently() throws Exception {
    Network network = TlsCredentials.createNetwork(clientLoop, admin);
    for (int i = 0; i < 50; i++) {
      sendFrames(network, new AdminMessage(i, new byte[1]));
    }
    for (int i = 0; i < 50; i++) {
      assertThat(clientEvents.take()).isInstanceOf(ByteBuffer.class);
    }
  }

  @Test
  void presentsTheRotatedCertificateOnEveryConcurrentConnection() throws Exception {
    Path file = directory.resolve("rotated.pem");
    security.issueClientCertificate("admin", List.of(), Instant.now().minusSeconds(60), file);
    Network network =
        TlsCredentials.createNetwork(
            clientLoop, Credentials.certificate(security.getCaFile(), file));
    Files.write(file, Files.readAllBytes(security.getCertificateFile("admin")));

    // The files are read at most every 100 ms.
    clientLoop.execute(
        () ->
            clientLoop.schedule(
                Duration.ofMillis(200).toNanos(),
                () -> {
                  for (int i = 0; i < 10; i++) {
                    sendFrames(network, new AdminMessage(i, new byte[1]));
                  }
                }));
    for (int i = 0; i < 10; i++) {
      assertThat(clientEvents.take()).isInstanceOf(ByteBuffer.class);
    }
  }

  @Test
  void resumesTheSessionOfAnEarlierConnection() throws Exception {
    var sessions = serverSecurity.getTlsContexts().getServerContext().sessionContext();
    // Resumptions are counted only for an explicit key.
    // Its class cannot be named, because `mvn install` relocates it.
    Class<?> keyClass =
        Class.forName(sessions.getClass().getPackageName() + ".OpenSslSessionTicketKey");
    Object[] keys = (Object[]) Array.newInstance(keyClass, 1);
    keys[0] = keyClass.getConstructors()[0].newInstance(new byte[16], new byte[16], new byte[16]);
    sessions.getClass().getMethod("setTicketKeys", keys.getClass()).invoke(sessions, (Object) keys);
    for (int i = 0; i < 3; i++) {
      assertThat(exchangeFrames(address, admin, HELLO)).isEqualTo(ECHOED);
    }
    assertThat(sessions.stats().ticketKeyResume()).isEqualTo(2);
  }

  @Test
  void namesAPlaintextServer() throws Exception {
    assertThat(exchangeFrames(startEchoServer(serverLoop.getNetwork()), admin, HELLO))
        .startsWith("TLS_FAILURE: the peer does not use TLS");
  }

  @Test
  void verifiesTheServersHostName() throws Exception {
    Address unlisted = new Address("127.0.0.2", address.port());
    Network network = createServerNetwork(serverLoop, CertificateKind.NODE);
    serverLoop.submit(() -> network.listen(unlisted, EchoHandler::new)).get();
    assertThat(exchangeFrames(unlisted, admin, HELLO))
        .startsWith("TLS_FAILURE")
        .contains("127.0.0.2");
  }

  @Test
  void rejectsACertificateThatOnlyNamesTheAuthority() throws Exception {
    X509Certificate authority =
        new PemFile(security.getCaFile(), Files.readAllBytes(security.getCaFile()))
            .parseCertificates()
            .getFirst();
    CertifiedKey key =
        CertificateAuthority.issueCertificate(
            new CertifiedKey(authority, CertificateAuthority.createAuthority().privateKey()),
            CertificateKind.NODE,
            "node",
            List.of("localhost"),
            DISTANT_EXPIRY);
    Path file =
        Files.writeString(
            directory.resolve("wrong-signature.pem"),
            key.encodeCertificate() + key.encodePrivateKey());
    assertThat(exchangeFrames(address, Credentials.certificate(security.getCaFile(), file), HELLO))
        .startsWith("TLS_FAILURE");
  }

  @Test
  void disconnectsFromARevokedServer() throws Exception {
    Network network = createServerNetwork(clientLoop, CertificateKind.MANAGER);
    sendFrames(network, new AdminMessage(1, new byte[1]));
    assertThat(clientEvents.take()).isInstanceOf(ByteBuffer.class);
    Path file = security.getCertificateFile("node");
    String serialNumber =
        new PemFile(file, Files.readAllBytes(file))
            .parseCertificates()
            .getFirst()
            .getSerialNumber()
            .toString(16);
    security.updateAccess(access -> access.revokedCertificates.add(serialNumber));
    assertThat(clientEvents.take()).isEqualTo(CloseReason.TLS_FAILURE);
    sendFrames(network, new AdminMessage(1, new byte[1]));
    assertThat(clientEvents.take()).isEqualTo(CloseReason.TLS_FAILURE);
  }

  @Test
  void replacesTheAuthorityAndBothCertificatesWithoutARestart() throws Exception {
    SecurityDirectory second = createSecurityDirectory("second");
    Credentials oldAdmin =
        Credentials.certificate(
            second.getCaFile(),
            Files.copy(security.getCertificateFile("admin"), directory.resolve("old-admin.pem")));
    sendFrames(TlsCredentials.createNetwork(clientLoop, admin), new AdminMessage(1, new byte[1]));
    assertThat(clientEvents.take()).isInstanceOf(ByteBuffer.class);
    for (String name : List.of("ca", "node", "admin")) {
      // As an editor on Windows saves it.
      Files.writeString(
          security.getCertificateFile(name),
          "\uFEFF" + Files.readString(second.getCertificateFile(name)).replace("\n", "\r\n"));
    }
    assertThat(clientEvents.take()).isEqualTo(CloseReason.RESET);
    waitUntil(() -> exchangeFrames(address, admin, HELLO).equals(ECHOED));
    assertThat(exchangeFrames(address, oldAdmin, HELLO)).startsWith("NOT_AUTHORIZED");
  }

  @Test
  void limitsTheNumberAndTheAgeOfUnauthenticatedConnections() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try {
      long startNanos = System.nanoTime();
      for (int i = 0; i < 1024; i++) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), address.port()));
      }
      assertThat(exchangeFrames(address, admin, HELLO)).isEqualTo(ECHOED);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("time until a slot was free")
          .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
      for (Socket socket : sockets) {
        assertThat(socket.getInputStream().readAllBytes())
            .as("at most an alert")
            .hasSizeLessThan(8);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void closesAConnectionWhoseFirstFrameIsLargeOrNoCredential() throws Exception {
    Network network =
        clientLoop.createTlsNetwork(
            TlsContexts.loadForClient(security.getCaFile(), security.getCertificateFile("admin")),
            _ -> null);
    for (Message frame :
        List.of(new Authenticate("x".repeat(5000), null), new AdminMessage(1, new byte[1]))) {
      sendFrames(network, frame);
      assertThat(clientEvents.take()).isEqualTo(CloseReason.RESET);
    }
  }

  private SecurityDirectory createSecurityDirectory(String name) throws IOException {
    SecurityDirectory created = new SecurityDirectory(directory.resolve(name));
    created.initialize(List.of(), DISTANT_EXPIRY);
    return created;
  }

  private Network createServerNetwork(NettyEventLoop loop, CertificateKind kind)
      throws IOException {
    serverSecurity = new ServerSecurity(security.path(), kind);
    return serverSecurity.createNetwork(
        loop,
        _ ->
            new Worker() {
              @Override
              public <T> void submit(Callable<T> task, Consumer<T> callback) {
                var _ = loop.submit(task).thenAccept(callback);
              }
            });
  }

  private Address startEchoServer(Network network) throws Exception {
    Address listenAddress;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      listenAddress = new Address("127.0.0.1", socket.getLocalPort());
    }
    serverLoop.submit(() -> network.listen(listenAddress, EchoHandler::new)).get();
    return listenAddress;
  }

  private void sendFrames(Network network, Message... frames) {
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(int type, ByteReader body) {
            clientEvents.add(
                type == FrameTypes.ADMIN
                    ? ByteBuffer.wrap(AdminMessage.decode(body).payload())
                    : Refusal.decode(body));
          }

          @Override
          public void onWritable() {
            clientEvents.add("writable");
          }

          @Override
          public void onClose(CloseReason reason, String detail) {
            clientEvents.add(reason);
          }
        };
    clientLoop.execute(() -> List.of(frames).forEach(network.connect(address, handler)::send));
  }

  private record EchoHandler(Connection connection) implements ConnectionHandler {
    @Override
    public void onFrame(int type, ByteReader body) {
      connection.send(type == FrameTypes.ADMIN ? AdminMessage.decode(body) : HELLO);
    }

    @Override
    public void onClose(CloseReason reason, String detail) {}
  }
}

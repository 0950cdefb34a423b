package io.tenure.verification.fuzz;

import static io.tenure.testing.Polling.waitUntil;
import static io.tenure.verification.fuzz.FieldValues.OWN_PREFIX;
import static io.tenure.verification.fuzz.FieldValues.PARTITION_COUNT;
import static io.tenure.verification.fuzz.FieldValues.UNREADABLE_PREFIXES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.cli.security.SecurityDirectory;
import io.tenure.client.Credentials;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.KeyValue;
import io.tenure.client.TenureClient;
import io.tenure.http.HttpConfig;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Message;
import io.tenure.server.security.AccessFile;
import io.tenure.verification.ClusterExtension;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Sends frames and HTTP requests with extreme and malformed fields to a secure cluster and its
 * gateway. Every server must keep running, and a restricted principal must neither read nor change
 * other keys. The system properties {@code tenure.fuzz.seed} and {@code tenure.fuzz.rounds} select
 * another or a longer run.
 */
@Timeout(900)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MalformedInputTest {
  private static final long SEED = Long.getLong("tenure.fuzz.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("tenure.fuzz.rounds", 2);
  private static final int REQUESTS_PER_ROUTE = 15;

  /** In each unreadable value, and in a key that no request names. LZ4 leaves its first copy. */
  private static final String MARKER = "Qz7KwXj9Vp";

  private static final Pattern LEASE_FIELD = Pattern.compile("\"lease\":\"(\\d+)\"");

  /** How a connection reaches a node. */
  private enum Path {
    DIRECT,
    FEED,
    ANY_ROLE,
    MANAGER,
    GATEWAY_CHANNEL,
    GATEWAY_FEED,
    FORWARDING_CHANNEL,
    /** With a gateway's certificate, which has no permission of its own. */
    NODE_CHANNEL
  }

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(1, PARTITION_COUNT, Map.of(), /* secure= */ true) {
        @Override
        protected void configureCluster(LocalCluster newCluster) throws IOException {
          newCluster.addGateways(1);
        }
      };

  private static LocalCluster cluster;
  private static SecurityDirectory security;
  private static String restrictedToken;
  private static String adminToken;
  private static String wholeFeedCursor;
  private static List<String> unreadableEntries;

  private final FieldValues values = new FieldValues(SEED);
  private final Map<String, Integer> answerCounts = new TreeMap<>();
  private final Map<Integer, Long> clockOffsetsByNodeId = new HashMap<>();

  @BeforeAll
  static void createPrincipalsAndKeys() throws Exception {
    cluster = CLUSTER.getCluster();
    security = cluster.findSecurityDirectory();
    AccessFile.RoleEntry role = new AccessFile.RoleEntry();
    role.read = role.write = role.feed = List.of(OWN_PREFIX);
    role.lock = List.of(OWN_PREFIX, UNREADABLE_PREFIXES.getFirst());
    role.consumers = List.of(FieldValues.CONSUMER_NAME);
    security.updateAccess(access -> access.roles.put("shop", role));
    Instant expiry = Instant.parse("2200-01-01T00:00:00Z");
    restrictedToken = security.createToken("shop", List.of("shop"), expiry);
    adminToken = security.createToken("operator", List.of(SecurityDirectory.ADMIN), expiry);
    for (LocalProcess server : listApiServers()) {
      waitUntil(() -> catchThrowable(() -> connectAsAdmin(server).close()) == null);
    }
    try (TenureClient admin = connectAsAdmin(cluster.getNodes().getFirst());
        FeedReader feed = admin.openFeed(FeedOptions.fromLatest())) {
      wholeFeedCursor = feed.cursor().toString();
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        for (String prefix : UNREADABLE_PREFIXES) {
          admin.put(FieldValues.createKey(prefix, partition, "a"), MARKER);
          admin.put(FieldValues.createKey(prefix, partition, "b"), MARKER);
        }
        admin.put(FieldValues.createKey(UNREADABLE_PREFIXES.getLast(), partition, MARKER), "1");
      }
      unreadableEntries = listUnreadableEntries(admin);
    }
  }

  /** Every write reaches all three nodes, so it follows what they have received before. */
  @AfterEach
  void checkServers() throws IOException {
    System.out.println(answerCounts);
    Throwable failure =
        catchThrowable(
            () -> {
              for (LocalProcess server : listApiServers()) {
                try (TenureClient admin = connectAsAdmin(server)) {
                  for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                    admin.put(FieldValues.createKey("check/", partition, ""), "1");
                  }
                }
              }
            });
    for (LocalProcess server :
        Stream.concat(cluster.getManagers().stream(), listApiServers().stream()).toList()) {
      assertThat(Files.readAllLines(server.getLogFile()))
          .filteredOn(line -> line.contains("\"level\":\"ERROR\""))
          .as("errors of %s", server.getName())
          .isEmpty();
      assertThat(server.isAlive()).as("whether %s runs", server.getName()).isTrue();
    }
    assertThat(failure).isNull();
  }

  @Test
  @Order(1)
  void withstandsTheFramesOfARestrictedPrincipal() throws Exception {
    sendFrames(restrictedToken);
    assertThat(answerCounts).containsKeys("Written", "Found", "NOT_AUTHORIZED", "INVALID_ARGUMENT");
    checkUnreadableEntries();
  }

  @Test
  @Order(2)
  void withstandsTheHttpRequestsOfARestrictedPrincipal() throws Exception {
    sendHttpRequests(restrictedToken);
    assertThat(answerCounts).containsKeys("200", "400", "403");
    checkUnreadableEntries();
  }

  /** An admin's fields pass the checks of permissions, and may change any key. */
  @Test
  @Order(3)
  void withstandsTheFramesAndHttpRequestsOfAnAdmin() throws Exception {
    sendFrames(adminToken);
    sendHttpRequests(adminToken);
  }

  private void sendFrames(String token) throws Exception {
    FrameGenerator generator = new FrameGenerator(values);
    assertThat(generator.listTypesWithoutRecord())
        .as("the frame types that get only random bytes")
        .containsExactly(
            FrameTypes.MANAGER_LINK,
            FrameTypes.MANAGER_ENVELOPE,
            FrameTypes.GROUP_REQUEST,
            FrameTypes.GROUP_RESPONSE);
    FrameSessions sessions = new FrameSessions(values, generator);
    Authenticate credential = new Authenticate(token, null);
    Address gateway = cluster.getGateways().getFirst().getAddress();
    try (OpenConnections callers = new OpenConnections(security.getCaFile(), null);
        OpenConnections gateways =
            new OpenConnections(security.getCaFile(), security.getCertificateFile("gateway"))) {
      for (int step = 0; step < ROUND_COUNT * Path.values().length; step++) {
        ClusterMap map = fetchMap(callers);
        Path path = Path.values()[step % Path.values().length];
        for (int type : FrameGenerator.FRAME_TYPES) {
          PartitionConfig config = map.findConfig(values.drawInt(PARTITION_COUNT));
          int nodeId = values.drawBoolean(0.85) ? config.primary().nodeId() : values.drawInt(3);
          long clockOffset = clockOffsetsByNodeId.get(nodeId);
          generator.setTarget(
              config.partition(),
              config.primaryEpoch(),
              () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime() + clockOffset));
          Address address =
              switch (path) {
                case DIRECT, FEED, ANY_ROLE, NODE_CHANNEL -> map.findNode(nodeId).address();
                case FORWARDING_CHANNEL -> map.findNode(values.drawInt(3)).address();
                case MANAGER -> cluster.getManagers().getFirst().getAddress();
                case GATEWAY_CHANNEL, GATEWAY_FEED -> gateway;
              };
          List<Message> frames =
              switch (path) {
                case DIRECT -> sessions.createSession(Role.CLIENT, nodeId, type);
                case FEED, GATEWAY_FEED -> sessions.createSession(Role.FEED, nodeId, type);
                case ANY_ROLE, MANAGER ->
                    sessions.createSession(
                        values.drawElement(List.of(Role.values())), PartitionConfig.NO_NODE, type);
                case GATEWAY_CHANNEL -> sessions.createChannel(Role.CLIENT, null, nodeId, type);
                case FORWARDING_CHANNEL ->
                    sessions.createChannel(Role.FORWARDING, null, nodeId, type);
                case NODE_CHANNEL ->
                    sessions.createChannel(
                        Role.GATEWAY, values.drawBoolean(0.8) ? credential : null, nodeId, type);
              };
          boolean asGateway = path == Path.NODE_CHANNEL;
          String description =
              "a connection of path %s in step %d, whose last frame has type %d"
                  .formatted(path, step, type);
          (asGateway ? gateways : callers)
              .sendBytes(
                  address,
                  sessions.encodeConnection(
                      asGateway ? Authenticate.BY_CERTIFICATE : credential, frames),
                  // The last frames usually close the connection, which cancels its calls.
                  values.drawBoolean(0.2)
                      ? 0
                      : FrameSessions.encodeFrames(frames.subList(frames.size() - 2, frames.size()))
                          .length,
                  response -> {
                    checkNoMarker(token, description, response);
                    recordResponses(ByteBuffer.wrap(response));
                  });
        }
      }
    }
  }

  private void sendHttpRequests(String token) throws Exception {
    HttpRequestGenerator generator = new HttpRequestGenerator(values, wholeFeedCursor);
    try (OpenConnections callers = new OpenConnections(security.getCaFile(), null)) {
      for (int step = 0; step < ROUND_COUNT * REQUESTS_PER_ROUTE; step++) {
        for (HttpRequestGenerator.Route route : HttpRequestGenerator.ROUTES) {
          LocalProcess server =
              values.drawElement(
                  values.drawBoolean(0.03)
                      ? cluster.getManagers()
                      : step % 2 == 0 ? cluster.getNodes() : cluster.getGateways());
          byte[] request = generator.createRequest(route, token);
          String description = "%.2000s".formatted(new String(request, ISO_8859_1));
          callers.sendBytes(
              HttpConfig.getDefaultAddress(server.getAddress()),
              request,
              /* suffixLength= */ 0,
              response -> {
                checkNoMarker(token, description, response);
                recordHttpResponse(description, new String(response, ISO_8859_1));
              });
        }
      }
    }
  }

  private static void checkNoMarker(String token, String description, byte[] response) {
    if (token.equals(restrictedToken)) {
      assertThat(new String(response, ISO_8859_1))
          .as("the response to %s", description)
          .doesNotContain(MARKER);
    }
  }

  private void recordResponses(ByteBuffer bytes) {
    while (bytes.remaining() > Integer.BYTES
        && bytes.getInt(bytes.position()) <= bytes.remaining() - Integer.BYTES) {
      byte[] frame = new byte[bytes.getInt()];
      bytes.get(frame);
      ByteReader body = new ByteReader(frame);
      int type = body.readByte();
      if (type == FrameTypes.ENVELOPE) {
        body.readVarLong();
        type = body.readByte();
      }
      Result result = type == FrameTypes.RESPONSE ? Response.decode(body).result() : null;
      answerCounts.merge(
          result == null
              ? "frame " + type
              : result instanceof Result.Failure failure
                  ? failure.code().name()
                  : result.getClass().getSimpleName(),
          1,
          Integer::sum);
      switch (result) {
        case Result.LockGranted grant -> values.recordLease(grant.leaseId());
        case Result.LeaseGranted grant -> values.recordLease(grant.leaseId());
        case Result.Queued queued -> values.recordLease(queued.leaseId());
        case null, default -> {}
      }
    }
  }

  private void recordHttpResponse(String description, String response) {
    assertThat(response)
        .as("the response to %s", description)
        .doesNotContain("\"error\":\"internal\"");
    answerCounts.merge(response.isEmpty() ? "none" : response.split(" ", 3)[1], 1, Integer::sum);
    Matcher lease = LEASE_FIELD.matcher(response);
    if (lease.find()) {
      values.recordLease(Long.parseLong(lease.group(1)));
    }
  }

  /** Also samples each node's clock. */
  private ClusterMap fetchMap(OpenConnections callers) throws IOException {
    ClusterMap map = new ClusterMap(PARTITION_COUNT);
    for (LocalProcess node : cluster.getNodes()) {
      try (Socket socket = callers.openSocket(node.getAddress())) {
        socket
            .getOutputStream()
            .write(
                FrameSessions.encodeFrames(
                    List.of(
                        new Authenticate(adminToken, null),
                        FrameSessions.createHello(Role.CLIENT),
                        new MapRequest(0))));
        DataInputStream input = new DataInputStream(socket.getInputStream());
        Welcome welcome = Welcome.decode(readFrame(input, FrameTypes.WELCOME));
        clockOffsetsByNodeId.put(
            welcome.sender().nodeId(), welcome.clockNanos() - System.nanoTime());
        map.applyUpdate(MapUpdate.decode(readFrame(input, FrameTypes.MAP_UPDATE)));
      }
    }
    return map;
  }

  private static ByteReader readFrame(DataInputStream input, int expectedType) throws IOException {
    while (true) {
      ByteReader body = new ByteReader(input.readNBytes(input.readInt()));
      if (body.readByte() == expectedType) {
        return body;
      }
    }
  }

  private static void checkUnreadableEntries() {
    try (TenureClient admin = connectAsAdmin(cluster.getNodes().getFirst())) {
      assertThat(listUnreadableEntries(admin)).isEqualTo(unreadableEntries);
    }
  }

  private static List<String> listUnreadableEntries(TenureClient admin) {
    List<String> entries = new ArrayList<>();
    for (KeyValue entry : admin.scan("")) {
      if (!entry.key().startsWith(OWN_PREFIX) && !entry.key().startsWith("check/")) {
        entries.add(entry.key() + " at version " + entry.version());
      }
    }
    return entries;
  }

  private static List<LocalProcess> listApiServers() {
    return Stream.concat(cluster.getNodes().stream(), cluster.getGateways().stream()).toList();
  }

  private static TenureClient connectAsAdmin(LocalProcess server) {
    return TenureClient.connect(
        cluster
            .createClientOptions(server.getAddress().toString())
            .credentials(Credentials.token(security.getCaFile(), adminToken)));
  }
}

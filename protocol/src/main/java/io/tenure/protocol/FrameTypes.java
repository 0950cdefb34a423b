package io.tenure.protocol;

/** Every frame type of the wire format. */
public final class FrameTypes {
  // Handshake, on every connection.
  public static final int HELLO = 1;
  public static final int WELCOME = 2;
  public static final int REFUSAL = 3;
  public static final int AUTHENTICATE = 4;

  // Client and node.
  public static final int REQUEST = 10;
  public static final int RESPONSE = 11;
  public static final int MAP_REQUEST = 12;
  public static final int MAP_UPDATE = 13;
  public static final int CLOCK_PROBE = 14;
  public static final int ADMIN = 15;
  public static final int ROUTE_WATCH = 16;
  public static final int ROUTE_NOTICE = 17;
  public static final int RELAY_HINT = 18;
  public static final int RELAYED_GET = 19;
  public static final int CREDIT = 20;
  public static final int ROUTE_UPDATE = 24;

  // Feed reader and node.
  public static final int FEED_OPEN = 30;
  public static final int FEED_CONFIRM = 31;
  public static final int FEED_SUBSCRIBE = 32;
  public static final int FEED_CHANGES = 33;
  public static final int FEED_NOTICE = 34;
  public static final int FEED_LAG_REQUEST = 35;
  public static final int FEED_LAG_REPLY = 36;
  public static final int CONSUMER_REGISTER = 37;
  public static final int CONSUMER_REGISTERED = 38;

  // Watches, on a client's connection. Each body starts with the stream id.
  public static final int WATCH_OPEN = 40;
  public static final int WATCH_CLOSE = 41;
  public static final int WATCH_PUSH = 42;
  public static final int WATCH_NOTICE = 43;
  public static final int WATCH_REFUSAL = 44;

  // Between a gateway and a node, on a reader's feed connection.
  public static final int FEED_HAND_OFF_REQUEST = 45;
  public static final int FEED_HAND_OFF = 46;

  // Node and node.
  public static final int APPEND = 50;
  public static final int ACKNOWLEDGEMENT = 51;
  public static final int PING = 52;
  public static final int PONG = 53;
  public static final int DIGEST = 54;
  public static final int TRANSFER_REQUEST = 55;
  public static final int TRANSFER_CHUNK = 56;
  public static final int HISTORY_REQUEST = 60;
  public static final int HISTORY_REPLY = 61;
  public static final int COMMIT_NOTICE = 76;
  public static final int DIGEST_CONFIRMATION = 77;

  // A node's heartbeat thread, and a node or a manager.
  public static final int THREAD_HEARTBEAT = 57;

  // Node and manager, besides MAP_UPDATE and ADMIN.
  public static final int MANAGER_LINK = 70;

  // A fenced write's primary, and the members of its lock's partition.
  public static final int GRANT_QUERY = 84;
  public static final int GRANT_ANSWER = 85;

  // A standby's node, and a node of either site.
  public static final int COPY_REQUEST = 86;
  public static final int COPY_BATCH = 87;
  public static final int COPY_PROGRESS = 88;
  public static final int COMPRESSED = 89;

  // Manager and manager, and operator and manager.
  public static final int MANAGER_ENVELOPE = 90;
  public static final int GROUP_REQUEST = 91;
  public static final int GROUP_RESPONSE = 92;

  // Client and gateway, and gateway and node.
  public static final int ENVELOPE = 100;
  public static final int CHANNEL_OPEN = 101;
  public static final int CHANNEL_CLOSE = 102;
  public static final int BIND_CREDENTIAL = 103;
  public static final int DRAIN = 104;
  public static final int DELEGATION_REQUEST = 105;
  public static final int DELEGATION = 106;
  public static final int CHANNEL_START = 107;
  public static final int CHANNEL_REJECTION = 108;
  public static final int NODE_CLOCKS_REQUEST = 109;
  public static final int NODE_CLOCKS = 110;

  private FrameTypes() {}
}

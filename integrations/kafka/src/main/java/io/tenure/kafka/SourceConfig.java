package io.tenure.kafka;

import io.tenure.client.Change;
import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.FeedOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.types.Password;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link TenureSourceConnector} and its tasks. */
final class SourceConfig extends AbstractConfig {
  static final String ENDPOINTS = "tenure.endpoints";
  static final String CA_FILE = "tenure.ca.file";
  static final String CERTIFICATE_FILE = "tenure.certificate.file";
  static final String ACCESS_TOKEN = "tenure.access.token";
  static final String START = "tenure.start";
  static final String PREFIXES = "tenure.prefixes";
  static final String KINDS = "tenure.kinds";
  static final String SNAPSHOT_IF_EXPIRED = "tenure.snapshot.if.expired";
  static final String TOPIC = "topic";
  static final String TOPIC_PARTITIONS = "topic.partitions";
  static final String FORMAT = "format";
  static final String HEARTBEAT_TOPIC = "heartbeat.topic";
  static final String HEARTBEAT_INTERVAL = "heartbeat.interval.ms";

  private static final String CHANGE_FORMAT = "change";
  private static final String VALUE_FORMAT = "value";
  private static final List<Change.Kind> VALUE_KINDS = List.of(Change.Kind.PUT, Change.Kind.DELETE);
  private static final String TOPIC_PATTERN = "[\\w.-]{1,239}";

  static final ConfigDef DEFINITION =
      new ConfigDef()
          .define(
              ENDPOINTS,
              ConfigDef.Type.STRING,
              ConfigDef.NO_DEFAULT_VALUE,
              createValidator(String.class, ClientOptions::endpoints),
              Importance.HIGH,
              "Some nodes or gateways, as HOST:PORT,...")
          .define(
              TOPIC,
              ConfigDef.Type.STRING,
              ConfigDef.NO_DEFAULT_VALUE,
              createValidator(String.class, SourceConfig::checkTopic),
              Importance.HIGH,
              "The topic of the changes.")
          .define(
              START,
              ConfigDef.Type.STRING,
              "snapshot",
              createValidator(String.class, FeedOptions::parseStart),
              Importance.HIGH,
              "Where a connector without offsets starts: snapshot, earliest, latest or a time.")
          .define(
              PREFIXES,
              ConfigDef.Type.LIST,
              "",
              Importance.MEDIUM,
              "Only keys and lock names with one of these prefixes.")
          .define(
              KINDS,
              ConfigDef.Type.LIST,
              "",
              createValidator(List.class, SourceConfig::parseKinds),
              Importance.MEDIUM,
              "Only changes of these kinds, such as put,delete.")
          .define(
              FORMAT,
              ConfigDef.Type.STRING,
              CHANGE_FORMAT,
              ConfigDef.ValidString.in(CHANGE_FORMAT, VALUE_FORMAT),
              Importance.MEDIUM,
              "change: a struct with every field. value: the bytes of a put, and null for a"
                  + " delete.")
          .define(
              TOPIC_PARTITIONS,
              ConfigDef.Type.INT,
              0,
              Range.atLeast(0),
              Importance.MEDIUM,
              "The topic's partition count, to keep the order of each Tenure partition. With 0, the"
                  + " producer partitions by key.")
          .define(
              SNAPSHOT_IF_EXPIRED,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.LOW,
              "Whether an expired cursor continues with a history_gap and a snapshot, instead of"
                  + " failing the task.")
          .define(
              HEARTBEAT_TOPIC,
              ConfigDef.Type.STRING,
              null,
              createValidator(String.class, SourceConfig::checkTopic),
              Importance.LOW,
              "The topic of the records that only carry offsets. Default: TOPIC-heartbeat.")
          .define(
              HEARTBEAT_INTERVAL,
              ConfigDef.Type.LONG,
              10_000,
              Range.between(100, 3_600_000),
              Importance.LOW,
              "How often cursors that passed only filtered changes are saved.")
          .define(
              CA_FILE,
              ConfigDef.Type.STRING,
              null,
              Importance.MEDIUM,
              "The cluster's ca.pem on each worker. It enables TLS.")
          .define(
              CERTIFICATE_FILE,
              ConfigDef.Type.STRING,
              null,
              Importance.MEDIUM,
              "A client certificate with its key, on each worker.")
          .define(
              ACCESS_TOKEN, ConfigDef.Type.PASSWORD, null, Importance.MEDIUM, "An access token.");

  /** A setting that is valid by itself, but not beside the others. */
  static final class ConflictException extends ConfigException {
    private static final long serialVersionUID = 1;

    final String key;

    ConflictException(String key, String message) {
      super(key + " " + message);
      this.key = key;
    }
  }

  SourceConfig(Map<String, String> settings) {
    super(DEFINITION, settings, /* doLog= */ false);
    int credentialCount =
        (getString(CERTIFICATE_FILE) == null ? 0 : 1) + (getPassword(ACCESS_TOKEN) == null ? 0 : 1);
    if (credentialCount != (getString(CA_FILE) == null ? 0 : 1)) {
      throw new ConflictException(
          CA_FILE,
          "and one of %s and %s must be set together".formatted(CERTIFICATE_FILE, ACCESS_TOKEN));
    }
    if (hasValueFormat() && !VALUE_KINDS.containsAll(parseKinds(getList(KINDS)))) {
      throw new ConflictException(KINDS, "may have only put and delete with format=value");
    }
    if (hasValueFormat() && getBoolean(SNAPSHOT_IF_EXPIRED)) {
      throw new ConflictException(
          SNAPSHOT_IF_EXPIRED, "needs format=change, which can report a gap");
    }
    if (getHeartbeatTopic().equals(getString(TOPIC))) {
      throw new ConflictException(HEARTBEAT_TOPIC, "must differ from " + TOPIC);
    }
    try {
      applyFilter(FeedOptions.fromLatest());
    } catch (IllegalArgumentException exception) {
      throw new ConflictException(
          PREFIXES, "or " + KINDS + " is invalid: " + exception.getMessage());
    }
  }

  ClientOptions createClientOptions() {
    return ClientOptions.endpoints(getString(ENDPOINTS)).credentials(loadCredentials());
  }

  private @Nullable Credentials loadCredentials() {
    String caFile = getString(CA_FILE);
    Password token = getPassword(ACCESS_TOKEN);
    if (caFile == null) {
      return null;
    }
    return token == null
        ? Credentials.certificate(Path.of(caFile), Path.of(getString(CERTIFICATE_FILE)))
        : Credentials.token(Path.of(caFile), token.value());
  }

  FeedOptions getStart() {
    return FeedOptions.parseStart(getString(START));
  }

  FeedOptions applyFilter(FeedOptions start) {
    FeedOptions options = getBoolean(SNAPSHOT_IF_EXPIRED) ? start.snapshotIfExpired() : start;
    if (!getList(PREFIXES).isEmpty()) {
      options = options.prefixes(getList(PREFIXES));
    }
    List<Change.Kind> kinds = parseKinds(getList(KINDS));
    if (kinds.isEmpty() && hasValueFormat()) {
      kinds = VALUE_KINDS;
    }
    return kinds.isEmpty() ? options : options.kinds(kinds.toArray(Change.Kind[]::new));
  }

  boolean hasValueFormat() {
    return getString(FORMAT).equals(VALUE_FORMAT);
  }

  String getHeartbeatTopic() {
    return Objects.requireNonNullElse(getString(HEARTBEAT_TOPIC), getString(TOPIC) + "-heartbeat");
  }

  Duration getHeartbeatInterval() {
    return Duration.ofMillis(getLong(HEARTBEAT_INTERVAL));
  }

  static String formatKind(Change.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  private static List<Change.Kind> parseKinds(List<?> names) {
    List<String> knownNames =
        Arrays.stream(Change.Kind.values()).map(SourceConfig::formatKind).toList();
    if (!knownNames.containsAll(names)) {
      throw new IllegalArgumentException("expected kinds among " + knownNames);
    }
    return Arrays.stream(Change.Kind.values())
        .filter(kind -> names.contains(formatKind(kind)))
        .toList();
  }

  private static void checkTopic(String name) {
    if (!name.matches(TOPIC_PATTERN)) {
      throw new IllegalArgumentException("expected a topic name that matches " + TOPIC_PATTERN);
    }
  }

  /** {@code parser} throws {@link IllegalArgumentException} for an invalid value. */
  private static <T> ConfigDef.Validator createValidator(Class<T> type, Consumer<T> parser) {
    return (key, value) -> {
      try {
        if (value != null) {
          parser.accept(type.cast(value));
        }
      } catch (IllegalArgumentException exception) {
        throw new ConfigException(key, value, exception.getMessage());
      }
    };
  }
}

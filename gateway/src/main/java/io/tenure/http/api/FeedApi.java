package io.tenure.http.api;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.WatchOptions;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.system.OperationClient;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.LongRequests;
import io.tenure.http.server.Parameters;
import io.tenure.http.server.Route;
import io.tenure.protocol.Keys;
import io.tenure.protocol.Limits;
import io.tenure.protocol.access.Permission;
import io.tenure.runtime.ProcessLimits;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** The routes of the feed and of watches. */
public final class FeedApi {
  private static final String[] PARAMETER_NAMES = {
    "from",
    "cursor",
    "prefix",
    "prefixes",
    "kinds",
    "partitions",
    "until_caught_up",
    "snapshot_if_expired"
  };

  private static final String[] READER_PARAMETER_NAMES =
      Stream.concat(Stream.of(PARAMETER_NAMES), Stream.of("short_ids")).toArray(String[]::new);

  /** A stuck reader buffers up to this much, and all of them together may take half of the heap. */
  private static final long READER_BYTES = 20L << 20;

  private static final int MAX_STREAMS =
      Math.clamp(ProcessLimits.getHeapShareBytes() / 2 / READER_BYTES, 4, 256);

  private final LongRequests feedStreams = new LongRequests(MAX_STREAMS, "feed streams");

  /** The KiB of large events that all watches together may be writing: an eighth of the heap. */
  private final Semaphore watchMemory =
      new Semaphore(
          Math.clamp(ProcessLimits.getHeapShareBytes() / 8 / 1024, 32 << 10, Integer.MAX_VALUE));

  private final GatewayClients clients;

  public FeedApi(GatewayClients clients) {
    this.clients = clients;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create(
            "GET",
            "/v1/feed",
            exchange -> streamFeed(exchange, exchange.getQuery()),
            // A query cannot hold an array.
            Stream.of(READER_PARAMETER_NAMES)
                .filter(name -> !name.equals("prefixes"))
                .toArray(String[]::new)),
        Route.create(
            "POST",
            "/v1/feed",
            exchange -> streamFeed(exchange, exchange.parseBody(READER_PARAMETER_NAMES))),
        Route.create("POST", "/v1/consumers/{name}/feed", this::streamConsumer),
        Route.create("POST", "/v1/consumers/{name}/acknowledge", this::acknowledgeReceipt),
        Route.create("GET", "/v1/watch", this::streamWatch, "key", "lock", "prefix", "cursor"));
  }

  private void streamFeed(Exchange exchange, Parameters parameters) {
    runLimitedStream(
        exchange,
        stream -> {
          String lastEventId = exchange.getHeader("Last-Event-ID");
          if (parameters.hasField("short_ids")) {
            ShortEventIds ids = createShortIds(exchange, parameters.getText("short_ids"));
            stream.useShortIds(ids);
            String id = lastEventId.isEmpty() ? parameters.getText("cursor", "") : lastEventId;
            lastEventId = id.isEmpty() ? "" : ids.parseId(id).toString();
          }
          FeedOptions options = parseOptions(parameters, lastEventId);
          checkPermission(exchange, options);
          copyFeed(exchange, options, stream);
        });
  }

  private ShortEventIds createShortIds(Exchange exchange, String readerName) {
    byte[] prefix = Keys.getConsumerPrefix(readerName).getBytes(StandardCharsets.UTF_8);
    if (!exchange.getPrincipal().hasPermission(Permission.WRITE, prefix)) {
      throw new ApiException(
          ApiError.NOT_AUTHORIZED,
          exchange.getPrincipal().describeDenial(Permission.WRITE, prefix));
    }
    OperationClient client = clients.getOperationClient(exchange);
    return new ShortEventIds(
        readerName, operation -> client.submitOperation(operation, null).join());
  }

  private static void checkPermission(Exchange exchange, FeedOptions options) {
    // The nodes check this too, but their refusal can arrive after the status line was sent.
    for (String text : options.getPrefixes()) {
      byte[] prefix = text.getBytes(StandardCharsets.UTF_8);
      if (!exchange.getPrincipal().hasPermission(Permission.FEED, prefix)) {
        throw new ApiException(
            ApiError.NOT_AUTHORIZED,
            exchange.getPrincipal().describeDenial(Permission.FEED, prefix));
      }
    }
  }

  private void streamConsumer(Exchange exchange) {
    Parameters body =
        exchange.parseBody(
            Stream.concat(
                    Stream.of(PARAMETER_NAMES),
                    Stream.of(
                        "label",
                        "ttl_ms",
                        "processing_timeout_ms",
                        "max_batch_changes",
                        "application_cursors"))
                .toArray(String[]::new));
    FeedOptions feed = parseOptions(body, "");
    checkPermission(exchange, feed);
    Duration timeout =
        Duration.ofMillis(
            body.getLong("processing_timeout_ms", 1, TimeUnit.DAYS.toMillis(1), 60_000));
    ConsumerOptions options =
        ConsumerOptions.of(feed)
            .label(body.getText("label", "http"))
            .ttl(Duration.ofMillis(LeaseApi.getPeriodMillis(body)))
            .processingTimeout(timeout)
            .maxBatchChanges((int) body.getLong("max_batch_changes", 1, Integer.MAX_VALUE, 500));
    boolean applicationCursors = body.getBoolean("application_cursors");
    runLimitedStream(
        exchange,
        stream ->
            new ConsumerStream(exchange, stream, timeout, applicationCursors)
                .runInstance(
                    new Consumers(clients.getClient(exchange)),
                    exchange.getPathParameter(),
                    options));
  }

  private void acknowledgeReceipt(Exchange exchange) {
    Parameters body = exchange.parseBody("receipt", "cursor");
    new Consumers(clients.getClient(exchange))
        .acknowledgeReceipt(
            exchange.getPathParameter(),
            body.getText("receipt"),
            findCursor(body, "").map(FeedCursor::toString).orElse(""));
    exchange.sendJson(Json.createObject());
  }

  private void streamWatch(Exchange exchange) {
    Parameters query = exchange.getQuery();
    if (Stream.of("key", "lock", "prefix").filter(query::hasField).count() != 1) {
      throw new IllegalArgumentException("pass exactly one of the parameters key, lock and prefix");
    }
    WatchOptions target =
        query.hasField("key")
            ? WatchOptions.key(query.getText("key"))
            : query.hasField("lock")
                ? WatchOptions.lock(query.getText("lock"))
                : WatchOptions.prefix(query.getText("prefix"));
    Optional<FeedCursor> cursor = findCursor(query, exchange.getHeader("Last-Event-ID"));
    WatchOptions options = cursor.map(target::resumeAfter).orElse(target);
    runStream(
        exchange,
        stream -> {
          try (FeedReader reader = clients.getClient(exchange).watch(options)) {
            var _ = exchange.getDisconnection().thenRun(reader::close);
            stream.copyWatch(reader, cursor.orElse(null), watchMemory);
          }
        });
  }

  private static void runStream(Exchange exchange, Consumer<EventStream> writer) {
    String lastEventId = exchange.getHeader("Last-Event-ID");
    EventStream stream = new EventStream(exchange);
    try {
      exchange.beginLongRequest();
      writer.accept(stream);
    } catch (RuntimeException exception) {
      ApiException failure = ApiException.from(exception);
      // An EventSource reconnects after the end of a stream, but never after an error status.
      boolean reconnects =
          !lastEventId.isEmpty()
              && (failure.getError() == ApiError.UNAVAILABLE
                  || failure.getError() == ApiError.OVERLOADED
                  || failure.getError() == ApiError.OUTCOME_UNKNOWN
                  || failure.getError() == ApiError.DISK_FULL);
      if (!exchange.isStreaming() && !reconnects) {
        throw failure;
      }
      stream.sendEvent("failure", failure.getBody(), "");
      if (failure.getError() == ApiError.NOT_AUTHORIZED
          || failure.getError() == ApiError.NOT_AUTHENTICATED) {
        exchange.closeConnection(); // As if this server had noticed the revocation first.
      }
    }
  }

  private void runLimitedStream(Exchange exchange, Consumer<EventStream> writer) {
    runStream(
        exchange,
        stream -> {
          feedStreams.addRequest(exchange);
          try {
            writer.accept(stream);
          } finally {
            feedStreams.removeRequest(exchange);
          }
        });
  }

  private void copyFeed(Exchange exchange, FeedOptions options, EventStream stream) {
    try (FeedReader reader = clients.getClient(exchange).openFeed(options)) {
      var _ = exchange.getDisconnection().thenRun(reader::close);
      stream.copyBatches(reader, options.getCursor().orElse(null));
    }
  }

  private static FeedOptions parseOptions(Parameters parameters, String lastEventId) {
    FeedOptions options =
        parseStart(parameters, lastEventId).prefix(parameters.getText("prefix", ""));
    if (parameters.hasField("prefixes")) {
      if (parameters.hasField("prefix")) {
        throw new IllegalArgumentException("the parameters prefix and prefixes exclude each other");
      }
      options = options.prefixes(parameters.getTexts("prefixes"));
    }
    if (parameters.hasField("kinds")) {
      options =
          options.kinds(
              parseList(
                      parameters,
                      "kinds",
                      "kinds such as put,lock_grant",
                      name -> Change.Kind.valueOf(name.toUpperCase(Locale.ROOT)))
                  .toArray(Change.Kind[]::new));
    }
    if (parameters.hasField("partitions")) {
      options =
          options.partitions(
              parseList(
                      parameters,
                      "partitions",
                      "integers or ranges such as 0,8-15",
                      FeedApi::parseRange)
                  .stream()
                  .collect(BitSet::new, BitSet::or, BitSet::or)
                  .stream()
                  .boxed()
                  .toList());
    }
    options = parameters.getBoolean("snapshot_if_expired") ? options.snapshotIfExpired() : options;
    return parameters.getBoolean("until_caught_up") ? options.untilCaughtUp() : options;
  }

  private static BitSet parseRange(String text) {
    String[] bounds = text.split("-", 2);
    int first = Integer.parseInt(bounds[0]);
    int last = Integer.parseInt(bounds[bounds.length - 1]);
    Limits.checkRange("partition", last, first, Limits.MAX_PARTITIONS - 1L);
    BitSet range = new BitSet();
    range.set(first, last + 1);
    return range;
  }

  private static Optional<FeedCursor> findCursor(Parameters parameters, String lastEventId) {
    return lastEventId.isEmpty() && !parameters.hasField("cursor")
        ? Optional.empty()
        : Optional.of(
            FeedCursor.parse(lastEventId.isEmpty() ? parameters.getText("cursor") : lastEventId));
  }

  static FeedOptions parseStart(Parameters parameters, String lastEventId) {
    return findCursor(parameters, lastEventId)
        .map(FeedOptions::from)
        .orElseGet(() -> FeedOptions.parseStart(parameters.getText("from", "latest")));
  }

  private static <T> List<T> parseList(
      Parameters parameters, String name, String expectedFormat, Function<String, T> parser) {
    String text = parameters.getText(name);
    try {
      return Arrays.stream(text.split(",", Limits.MAX_PARTITIONS))
          .map(String::strip)
          .map(parser)
          .toList();
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "%s is '%.100s'; expected %s".formatted(name, text, expectedFormat), exception);
    }
  }
}

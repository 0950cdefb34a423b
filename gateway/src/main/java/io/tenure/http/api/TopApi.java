package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.UnavailableException;
import io.tenure.client.system.Conversions;
import io.tenure.client.system.OperationClient;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.http.server.Route;
import io.tenure.protocol.Slots;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TrafficReport;
import io.tenure.protocol.request.TrafficReport.Subject;
import io.tenure.runtime.Address;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The busiest keys, partitions and callers of the cluster, for HTTP and {@code tenure top}. */
public final class TopApi {
  public static final int DEFAULT_LIMIT = 10;

  /** The sum over the nodes. {@code nodeName} is that of the node with the most requests. */
  private record Rate(Subject subject, double perSecond, String nodeName) {
    Rate add(Rate other) {
      return new Rate(
          subject,
          perSecond + other.perSecond,
          perSecond >= other.perSecond ? nodeName : other.nodeName);
    }
  }

  private final GatewayClients clients;

  public TopApi(GatewayClients clients) {
    this.clients = clients;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.create("GET", "/v1/top", this::getTop, "limit").withAccess(Route.Access.ADMIN));
  }

  /**
   * Blocks for the nodes' reports, and throws if there is none. Each list has up to {@code limit}
   * rows.
   */
  public static ObjectNode fetchTop(OperationClient client, int limit) {
    Map<Address, Result> results = client.fetchTraffic();
    Map<String, TrafficReport> reportsByNode = new HashMap<>();
    ObjectNode json = Json.createObject();
    ArrayNode unanswered = json.arrayNode();
    results.forEach(
        (address, result) -> {
          if (result instanceof Result.Traffic(TrafficReport report)) {
            reportsByNode.put(report.nodeName(), report);
          } else {
            unanswered.add(address.toString());
          }
        });
    if (reportsByNode.isEmpty()) {
      throw results.isEmpty()
          ? new UnavailableException("no partition has a primary yet")
          : Conversions.toException(results.values().iterator().next());
    }
    putRate(
        json,
        reportsByNode.values().stream()
            .mapToDouble(report -> computeRate(report.requestCount(), report))
            .sum());
    json.put("nodes", reportsByNode.size()).set("unanswered_nodes", unanswered);
    addRows(json, sumRates(reportsByNode.values()), client.getPartitionCount(), limit);
    return json;
  }

  private void getTop(Exchange exchange) {
    long limit =
        exchange.getQuery().getLong("limit", 1, TrafficReport.MAX_LIST_SIZE, DEFAULT_LIMIT);
    exchange.sendJson(fetchTop(clients.getOperationClient(exchange), (int) limit));
  }

  /** Returns the highest rate first. */
  private static List<Rate> sumRates(Collection<TrafficReport> reports) {
    Map<Subject, Rate> rates = new HashMap<>();
    for (TrafficReport report : reports) {
      for (TrafficReport.Count count : report.counts()) {
        rates.merge(
            count.subject(),
            new Rate(count.subject(), computeRate(count.requestCount(), report), report.nodeName()),
            Rate::add);
      }
    }
    return rates.values().stream()
        .sorted(
            Comparator.comparingDouble(Rate::perSecond)
                .reversed()
                .thenComparing(Rate::subject, Subject.ORDER))
        .toList();
  }

  private static void addRows(ObjectNode json, List<Rate> rates, int partitionCount, int limit) {
    ArrayNode keys = json.putArray("keys");
    ArrayNode partitions = json.putArray("partitions");
    ArrayNode callers = json.putArray("callers");
    for (Rate rate : rates) {
      Subject subject = rate.subject;
      ArrayNode rows =
          switch (subject.kind()) {
            case KEY, LOCK, PREFIX -> keys;
            case PARTITION -> partitions;
            case CALLER -> callers;
          };
      if (rows.size() < limit) {
        ObjectNode row = rows.addObject();
        putRate(row, rate.perSecond);
        switch (subject.kind()) {
          case KEY, LOCK, PREFIX -> putName(row, subject, partitionCount);
          case PARTITION ->
              row.put("partition", Integer.parseInt(subject.name())).put("node", rate.nodeName);
          case CALLER -> row.put("principal", subject.name()).put("host", subject.host());
        }
      }
    }
  }

  private static void putName(ObjectNode row, Subject subject, int partitionCount) {
    byte[] name = subject.name().getBytes(StandardCharsets.UTF_8);
    row.put("kind", Json.formatConstant(subject.kind()))
        .put(
            "partition",
            subject.kind() != TrafficReport.Kind.PREFIX || Slots.hasHashTag(name)
                ? Integer.valueOf(Slots.getPartition(name, partitionCount))
                : null)
        .put("key", subject.name());
  }

  private static double computeRate(long requestCount, TrafficReport report) {
    return 1000.0 * requestCount / report.windowMillis();
  }

  private static void putRate(ObjectNode json, double perSecond) {
    json.put("requests_per_second", Math.round(perSecond * 100) / 100.0);
  }
}

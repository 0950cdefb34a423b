package io.tenure.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.PlainText;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.PartitionHealth;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.PartitionConfig;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "show", description = "Show the configuration and health of a key's partition.")
final class PartitionShowCommand extends AdminCommand {
  @Parameters(arity = "0..1", paramLabel = "KEY", description = "A key or a lock name.")
  @Nullable String key;

  @Option(
      names = "--partition",
      paramLabel = "N",
      description = "The partition's number, instead of a key.")
  @Nullable Integer partitionNumber;

  @Override
  void validateArguments() {
    if ((key == null) == (partitionNumber == null)) {
      throw new IllegalArgumentException("specify either KEY or --partition");
    }
    if (key != null) {
      Limits.checkRange(
          "key length in bytes",
          key.getBytes(StandardCharsets.UTF_8).length,
          1,
          Limits.MAX_KEY_BYTES);
    }
  }

  @Override
  int runCommand(AdminClient client, PrintWriter out) throws InterruptedException {
    ClusterHealth health = client.fetchHealth();
    int partitionCount = health.getMap().getPartitionCount();
    int partition =
        key == null
            ? Objects.requireNonNull(partitionNumber)
            : Slots.getPartition(key.getBytes(StandardCharsets.UTF_8), partitionCount);
    Limits.checkRange("--partition", partition, 0, partitionCount - 1);
    ObjectNode json = toJson(health, partition);
    if (arguments.isJson()) {
      out.println(json);
    } else {
      PlainText.printTable(
          out,
          json.propertyStream()
              .filter(field -> !field.getValue().isNull())
              .<List<?>>map(field -> List.of(field.getKey(), formatValue(field.getValue())))
              .toList());
    }
    return ExitCodes.SUCCESS;
  }

  private static ObjectNode toJson(ClusterHealth health, int partition) {
    ClusterMap map = health.getMap();
    PartitionConfig config = map.findConfig(partition);
    ObjectNode json =
        JsonLines.createObject()
            .put("partition", partition)
            .put("epoch", config == null ? 0 : config.epoch())
            .put("primary", config == null ? null : map.getNode(config.primary().nodeId()).name());
    ArrayNode inSync = json.putArray("in_sync");
    ArrayNode assigned = json.putArray("assigned");
    if (config != null) {
      config.inSync().forEach(member -> inSync.add(map.getNode(member.nodeId()).name()));
      config.assigned().forEach(nodeId -> assigned.add(map.getNode(nodeId).name()));
      json.put("primary_epoch", config.primaryEpoch())
          .put("base_index", config.window().baseIndex());
    }
    PartitionHealth partitionHealth = health.computePartitionHealth(partition);
    return json.put("health", PlainText.formatConstant(partitionHealth.state()))
        .put("reason", partitionHealth.cause().isEmpty() ? null : partitionHealth.formatReason());
  }

  private static String formatValue(JsonNode value) {
    return value.isArray()
        ? value.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "))
        : value.asText();
  }
}

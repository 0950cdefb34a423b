package io.tenure.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.OutputException;
import io.tenure.cli.common.PlainText;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.KeyValue;
import io.tenure.client.TenureClient;
import io.tenure.protocol.Limits;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that runs with a connected client. */
abstract class ClientCommand implements Callable<Integer> {

  @Mixin ClientArguments arguments;
  @Spec CommandSpec spec;

  /** Returns the exit code. */
  abstract int runCommand(TenureClient client) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (TenureClient client = arguments.connect()) {
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    stopCommand();
                    client.close();
                  }));
      return runCommand(client);
    } catch (ConditionFailedException failure) {
      if (arguments.isJson() && !failure.getKey().isEmpty()) {
        printLine(
            JsonLines.createObject()
                .put("error", "condition_failed")
                .put("key", failure.getKey())
                .put("current_version", failure.getCurrentVersion()));
      }
      throw failure;
    }
  }

  /** Runs when the process exits, before the client leaves lock queues and releases its holds. */
  void stopCommand() {}

  final void printResult(Object plainText, ObjectNode json) throws IOException {
    printLine(arguments.isJson() ? json : plainText);
  }

  final void printLine(Object line) throws IOException {
    PrintWriter writer = spec.commandLine().getOut();
    writer.println(line);
    if (writer.checkError()) {
      throw new OutputException();
    }
  }

  /**
   * Prints {@code json}, or in plain output one line for each field and for each element of an
   * array.
   */
  final void printFields(ObjectNode json) throws IOException {
    List<String> lines = new ArrayList<>();
    json.forEachEntry(
        (name, value) -> {
          Iterable<JsonNode> elements = value.isArray() ? value : List.of(value);
          elements.forEach(element -> lines.add(name + ": " + formatElement(element)));
        });
    printResult(String.join("\n", lines), json);
  }

  private static String formatElement(JsonNode element) {
    return element.isObject()
        ? element
            .propertyStream()
            .map(field -> field.getKey() + "=" + formatElement(field.getValue()))
            .collect(Collectors.joining("\t"))
        : PlainText.escapeText(element.asText());
  }

  /** Returns the bytes of {@code argument}, or of standard input if it is {@code -}. */
  static byte[] readValue(String argument) throws IOException {
    if (!argument.equals("-")) {
      return argument.getBytes(StandardCharsets.UTF_8);
    }
    byte[] value = System.in.readNBytes(Limits.MAX_VALUE_BYTES + 1);
    if (value.length > Limits.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "value on standard input has at least %d bytes; the limit is %d"
              .formatted(value.length, Limits.MAX_VALUE_BYTES));
    }
    return value;
  }

  /** Adds what ends the key, so that {@code import} does not make it permanent. */
  static ObjectNode toJson(KeyValue entry, long leaseId, long ttlMillis) {
    ObjectNode json = toJson(entry);
    if (leaseId != 0) {
      json.put("lease", Long.toString(leaseId));
    } else if (ttlMillis > 0) {
      json.put("ttl_ms", ttlMillis);
    }
    return json;
  }

  static ObjectNode toJson(KeyValue entry) {
    return JsonLines.putBytes(
            JsonLines.createObject().put("key", entry.key()), "value", entry.value())
        .put("version", entry.version());
  }
}

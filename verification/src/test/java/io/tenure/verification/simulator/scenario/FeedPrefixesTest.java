package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.LockOptions;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers with several prefixes. */
class FeedPrefixesTest extends FeedScenario {
  private static final List<String> PREFIXES = List.of("é/", "b/", "b/1", "c/", "d");
  private static final List<String> EXPECTED_NAMES =
      List.of("b/lock", "é/lock", "b/", "b/1", "d", "é/1");

  @BeforeEach
  void createLocksAndKeys() {
    for (String name : List.of("a/lock", "b/lock", "é/lock")) {
      cluster.awaitResult(client.acquireLockAsync(name, LockOptions.ttl(Duration.ofHours(1))));
    }
    for (String key : List.of("a/1", "b/", "b/1", "b0", "d", "e", "é/1", "ü")) {
      cluster.awaitResult(client.putAsync(key, "value"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"earliest", "snapshot"})
  void resumesAfterEveryChangeWithSameOrNarrowerPrefixes(String start) {
    FeedCursor cursor = resolveStart(FeedOptions.parseStart(start).prefixes(PREFIXES));
    for (int index = 0; index < EXPECTED_NAMES.size(); index++) {
      List<String> remaining = EXPECTED_NAMES.subList(index, EXPECTED_NAMES.size());
      FeedOptions options = FeedOptions.from(cursor).prefixes(PREFIXES);
      assertThat(readChanges(options)).map(Change::key).isEqualTo(remaining);
      for (String prefix : PREFIXES) {
        assertThat(readChanges(options.prefix(prefix)))
            .map(Change::key)
            .isEqualTo(remaining.stream().filter(name -> name.startsWith(prefix)).toList());
      }
      cursor = passOneChange(options);
    }
    assertThat(
            awaitFailure(
                client.openFeedAsync(FeedOptions.from(cursor).prefixes(List.of("b/", "e")))))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void keepsPrefixesOfNamedConsumer() {
    Consumers consumers = new Consumers(client);
    ConsumerOptions options = ConsumerOptions.of(FeedOptions.fromEarliest().prefixes(PREFIXES));
    FeedConsumer consumer = cluster.awaitResult(consumers.openInstanceAsync("billing", options));

    assertThat(cluster.awaitResult(consumer.pollAsync(POLL_TIMEOUT)))
        .map(Change::key)
        .isEqualTo(EXPECTED_NAMES);
    assertThat(
            awaitFailure(
                consumers.openInstanceAsync(
                    "billing", ConsumerOptions.of(FeedOptions.fromEarliest()))))
        .hasMessageContaining("'b/' or 'c/'");
  }

  private FeedCursor passOneChange(FeedOptions options) {
    try (FeedReader reader = cluster.awaitResult(client.openFeedAsync(options))) {
      while (true) {
        FeedBatch batch = cluster.awaitResult(reader.pollAsync(POLL_TIMEOUT)).orElseThrow();
        if (!batch.changes().isEmpty()) {
          return FeedCursor.parse(batch.cursorAfter(1).toString());
        }
      }
    }
  }
}

package io.tenure.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.ConditionFailedException;
import io.tenure.embedded.TenureExtension;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class OrderStoreTest {
  @RegisterExtension static final TenureExtension TENURE = new TenureExtension();

  @Test
  void refusesDuplicateOrderWithoutChangingIndex() {
    OrderStore store = new OrderStore(TENURE.getClient(), "plant-1");
    store.createOrder("8", "new");
    store.createOrder("7", "new");

    assertThatThrownBy(() -> store.createOrder("7", "paid"))
        .isInstanceOf(ConditionFailedException.class);
    assertThat(store.listOrderIds("new")).containsExactly("7", "8");
    assertThat(store.listOrderIds("paid")).isEmpty();
  }

  @Test
  void repeatsUpdateAfterConflictAndKeepsOneIndexEntry() {
    OrderStore store = new OrderStore(TENURE.getClient(), "plant-2");
    store.createOrder("7", "new");
    List<String> observedStates = new ArrayList<>();

    store.updateState(
        "7",
        state -> {
          observedStates.add(state);
          store.updateState("7", otherState -> "paid");
          return "shipped";
        });

    assertThat(observedStates).containsExactly("new", "paid");
    assertThat(store.listOrderIds("new")).isEmpty();
    assertThat(store.listOrderIds("paid")).isEmpty();
    assertThat(store.listOrderIds("shipped")).containsExactly("7");
  }

  @Test
  void containsEveryCodeBlockOfTheManual() throws Exception {
    String source = Files.readString(Path.of("src/main/java/io/tenure/examples/OrderStore.java"));
    assertThat(
            Pattern.compile("(?s)```java\n(.*?)```")
                .matcher(Files.readString(Path.of("../../docs/data-modeling.md")))
                .results()
                .map(block -> block.group(1)))
        .isNotEmpty()
        .allSatisfy(block -> assertThat(source).containsIgnoringWhitespaces(block));
  }
}

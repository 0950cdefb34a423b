package io.tenure.examples;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.KeyValue;
import io.tenure.client.TenureClient;
import java.util.List;
import java.util.function.UnaryOperator;

/** The states of a plant's orders, with an index by state. docs/data-modeling.md quotes it. */
public final class OrderStore {
  private final TenureClient client;
  private final String hashTag;

  /** No plant, order id or state may contain a slash or a brace. */
  public OrderStore(TenureClient client, String plant) {
    this.client = client;
    this.hashTag = "{" + plant + "}";
  }

  /**
   * Creates the order and its index entry.
   *
   * @throws ConditionFailedException if {@code orderId} exists
   */
  public void createOrder(String orderId, String state) {
    client
        .transaction()
        .ifAbsent(getOrderKey(orderId))
        .put(getOrderKey(orderId), state)
        .put(getIndexPrefix(state) + orderId, "")
        .commit();
  }

  /** Replaces the state of an existing order. {@code transition} may run several times. */
  public void updateState(String orderId, UnaryOperator<String> transition) {
    while (true) {
      KeyValue order = client.get(getOrderKey(orderId)).orElseThrow();
      String oldState = order.valueAsString();
      String newState = transition.apply(oldState);
      if (newState.equals(oldState)) {
        return;
      }
      try {
        client
            .transaction()
            .ifVersion(order.key(), order.version())
            .put(order.key(), newState)
            .delete(getIndexPrefix(oldState) + orderId)
            .put(getIndexPrefix(newState) + orderId, "")
            .commit();
        return;
      } catch (ConditionFailedException conflict) {
        // Another writer changed the order, so read it again.
      }
    }
  }

  public List<String> listOrderIds(String state) {
    String prefix = getIndexPrefix(state);
    return client.scan(prefix).stream()
        .map(entry -> entry.key().substring(prefix.length()))
        .toList();
  }

  private String getOrderKey(String orderId) {
    return "order/" + hashTag + "/" + orderId;
  }

  private String getIndexPrefix(String state) {
    return "order-by-state/" + hashTag + "/" + state + "/";
  }
}

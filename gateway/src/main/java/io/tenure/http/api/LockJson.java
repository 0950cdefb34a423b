package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.LockInfo;

/** The JSON form of a held lock, in the HTTP API and the commands. */
public final class LockJson {
  private LockJson() {}

  /** Returns an element of a listing. */
  public static ObjectNode toJson(LockInfo lock) {
    return ResultJson.createGrant(lock.name(), lock.fencingToken(), lock.leaseId())
        .put("holder", lock.holder())
        .put("principal", lock.principal())
        .put("address", lock.address())
        .put("time_left_ms", lock.timeLeft().toMillis())
        .put("waiters", lock.waiterCount());
  }

  public static ObjectNode toJsonWithQueue(LockInfo lock) {
    ObjectNode json = toJson(lock);
    ArrayNode queue = json.putArray("queue");
    for (LockInfo.Waiter waiter : lock.waiters()) {
      ResultJson.putLease(queue.addObject(), waiter.leaseId())
          .put("holder", waiter.holder())
          .put("principal", waiter.principal())
          .put("address", waiter.address());
    }
    return json;
  }
}

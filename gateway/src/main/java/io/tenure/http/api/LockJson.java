package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.LockInfo;
import io.tenure.client.LockMode;
import io.tenure.http.server.Json;

/** The JSON form of a held lock, in the HTTP API and the commands. */
public final class LockJson {
  private LockJson() {}

  /** Returns an element of a listing. */
  public static ObjectNode toJson(LockInfo lock) {
    LockInfo.Grant oldest = lock.grants().getFirst();
    ObjectNode json = toJson(lock, oldest);
    if (!oldest.mode().isExclusive()) {
      json.put(
          "permits_in_use", lock.grants().stream().mapToInt(grant -> grant.mode().weight()).sum());
      ArrayNode holders = json.putArray("holders");
      lock.grants().forEach(grant -> putGrant(holders.addObject(), grant));
    }
    return json;
  }

  /** Returns one grant, with the name and the number of waiters of its lock. */
  public static ObjectNode toJson(LockInfo lock, LockInfo.Grant grant) {
    return putGrant(Json.createObject().put("lock", lock.name()), grant)
        .put("waiters", lock.waiterCount());
  }

  /** Adds {@code permits} and {@code weight} unless {@code mode} is exclusive. */
  public static ObjectNode putMode(ObjectNode json, LockMode mode) {
    return mode.isExclusive()
        ? json
        : json.put("permits", mode.permits()).put("weight", mode.weight());
  }

  private static ObjectNode putGrant(ObjectNode json, LockInfo.Grant grant) {
    ResultJson.putLease(json.put("token", grant.fencingToken()), grant.leaseId())
        .put("holder", grant.holder())
        .put("principal", grant.principal())
        .put("address", grant.address())
        .put("time_left_ms", grant.timeLeft().toMillis());
    return putMode(json, grant.mode());
  }

  public static ObjectNode toJsonWithQueue(LockInfo lock) {
    ObjectNode json = toJson(lock);
    ArrayNode queue = json.putArray("queue");
    for (LockInfo.Waiter waiter : lock.waiters()) {
      ObjectNode element =
          ResultJson.putLease(queue.addObject(), waiter.leaseId())
              .put("holder", waiter.holder())
              .put("principal", waiter.principal())
              .put("address", waiter.address());
      putMode(element, waiter.mode());
    }
    return json;
  }
}

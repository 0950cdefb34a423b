package io.tenure.client.internal;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tenure.client.ClientOptions;
import io.tenure.client.DeleteOptions;
import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Result;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The API applies each argument as it was given, or refuses it. */
@Timeout(30)
class ArgumentsTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final TenureClient client = cluster.connect();

  @Test
  void refusesUnpairedSurrogateInEveryString() {
    String text = "a" + (char) 0xd83d;
    List<ThrowingCallable> calls =
        List.of(
            () -> client.putAsync("key", text),
            () -> client.put("key", text),
            () -> client.transaction().put("key", text),
            () -> client.acquireLockAsync("lock", LockOptions.defaults().holder(text)),
            () -> client.putAsync(text, "value"),
            () -> client.putAsync("key", "value", PutOptions.defaults().fencedBy(text, 1)),
            () -> client.putAllAsync(Map.of(text, new byte[0])),
            () -> client.getAsync(text),
            () -> client.deleteAsync(text),
            () -> client.scan(text),
            () -> client.scan("", ScanOptions.defaults().startAfter(text)),
            () -> client.transaction().ifAbsent(text),
            () -> client.transaction().release(text, 1).commitAsync(),
            () -> client.acquireLockAsync(text),
            () -> client.releaseLockAsync(text, 1),
            () -> client.listLocksAsync(text),
            () -> client.grantLeaseAsync(text, LeaseOptions.defaults()));
    assertThat(calls)
        .allSatisfy(
            call ->
                assertThatIllegalArgumentException()
                    .isThrownBy(call)
                    .withMessageContaining("unpaired surrogate U+D83D at index 1"));
    cluster.simulation.runFor(ofSeconds(1));
    assertThat(cluster.attempts).isEmpty();
  }

  @Test
  void keepsEarlierOptionsOfAChain() {
    LockOptions lock =
        LockOptions.defaults()
            .withoutRenewal()
            .waitUpTo(ofSeconds(30))
            .holder("worker")
            .ttl(ofSeconds(2));
    assertThat(lock.getLeaseOptions().isRenewed()).isFalse();
    assertThat(lock.getLeaseOptions().getTtl()).isEqualTo(ofSeconds(2));
    assertThat(lock.getWaitTime()).isEqualTo(ofSeconds(30));
    assertThat(lock.getHolder()).isEqualTo("worker");
    assertThat(LeaseOptions.defaults().withoutRenewal().ttl(ofSeconds(2)).isRenewed()).isFalse();
    assertThat(LockOptions.defaults().holder("worker").lease(grantLease()).getHolder())
        .isEqualTo("worker");
    ClientOptions options =
        ClientOptions.endpoints("first:1").callTimeout(ofSeconds(2)).endpoints("second:1");
    assertThat(options.getCallTimeout()).isEqualTo(ofSeconds(2));
    assertThat(options.getEndpoints()).containsExactly("second:1");
  }

  @Test
  void refusesOptionThatWouldCancelAnEarlierOne() {
    Lease lease = grantLease();
    List<ThrowingCallable> chains =
        List.of(
            () -> LockOptions.lease(lease).ttl(ofSeconds(2)),
            () -> LockOptions.lease(lease).withoutRenewal(),
            () -> LockOptions.ttl(ofSeconds(2)).lease(lease),
            () -> LockOptions.defaults().withoutRenewal().lease(lease),
            () -> PutOptions.defaults().fencedBy("first", 1).fencedBy("second", 2),
            () -> DeleteOptions.defaults().fencedBy("first", 1).fencedBy("second", 2));
    assertThat(chains).allSatisfy(assertThatIllegalArgumentException()::isThrownBy);
  }

  /** A static method of a class, unlike that of an interface, compiles at the end of a chain. */
  @ParameterizedTest
  @ValueSource(
      classes = {
        ClientOptions.class,
        DeleteOptions.class,
        LeaseOptions.class,
        LockOptions.class,
        PutOptions.class,
        ScanOptions.class
      })
  void offersNoFactoryThatCompilesAsAChainedOption(Class<?> type) {
    assertThat(type.getMethods())
        .filteredOn(method -> Modifier.isStatic(method.getModifiers()))
        .allMatch(method -> type.isInterface() || method.getName().equals("defaults"));
  }

  private Lease grantLease() {
    cluster.script =
        attempt -> new Result.LeaseGranted(LeaseIds.createLeaseId(0, 5), 10_000, 10_000);
    return cluster.await(client.grantLeaseAsync(cluster.getKey(0), LeaseOptions.defaults()));
  }
}

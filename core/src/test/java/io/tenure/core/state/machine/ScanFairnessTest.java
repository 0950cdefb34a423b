package io.tenure.core.state.machine;

import static io.tenure.core.state.machine.StateFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.admission.Caller;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One caller's scans delay neither those of other callers nor the expiry of keys. */
final class ScanFairnessTest {
  private static final byte[] EMPTY = {};

  private final StateFixture node = new StateFixture(new Simulation(1), "node", 16 << 20);

  @Test
  void smallScanAndSweepBypassAnotherCallersLargeScans() {
    node.startServing(0);
    node.runOperation(new Mutation.Put(toBytes("large"), new byte[1 << 20]));
    node.runOperation(new Mutation.Put(toBytes("ttl"), EMPTY, 1, 0));
    Caller greedyCaller = node.createCaller(1);
    List<FakeCall> largeScans = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      largeScans.add(node.createCall(new Operation.Scan(toBytes("large"), EMPTY, 1)));
      largeScans.getLast().caller = greedyCaller;
      node.state.handleCall(largeScans.getLast());
    }

    node.runOperation(new Operation.Scan(toBytes("small"), EMPTY, 1));
    node.runWithCommits(Duration.ofMillis(20));

    assertThat(node.countEffects(EffectKind.KEY_EXPIRE)).isOne();
    assertThat(largeScans.get(10).result).isNull();
    assertThat(((Result.KeyPage) node.awaitResult(largeScans.getLast())).rows()).hasSize(1);
  }
}

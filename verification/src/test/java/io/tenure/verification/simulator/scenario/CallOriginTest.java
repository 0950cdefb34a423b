package io.tenure.verification.simulator.scenario;

import static io.tenure.verification.simulator.FrameRules.selectFrames;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.keys.InternalWrites;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R10: no record of a call is below the call's origin. */
class CallOriginTest extends ScriptedPartition {
  private static final String KEY = "key";

  @Test
  void appliesWriteOnceWhoseFirstAttemptUsedAConnectionFromBeforeThePrimarysReboot() {
    cluster.runFor(ofMinutes(2)); // The clock of A is now higher than that of a new boot.
    SimulatedClient host = cluster.connectClient();
    TenureClient writer = host.getApi();
    cluster.awaitResult(writer.putAsync(KEY, "first"));

    restartNode(nodeA);
    promoteNode(nodeB);
    cluster.runUntil(() -> getConfig().inSync().contains(nodeA.getMember()));
    promoteNode(nodeA);
    cluster.runUntil(() -> cluster.isServing(0));
    ClientEngine engine = InternalWrites.getEngine(writer);
    engine.getLoop().execute(() -> engine.watchPartition(0));
    cluster.runUntil(() -> engine.getRoutes().getPrimaryEpoch(0) == getConfig().primaryEpoch());

    FrameRules.Rule response = rules.dropFrames(selectFrames(nodeA, host, FrameTypes.RESPONSE));
    CompletableFuture<Long> put = writer.putAsync(KEY, "old");
    cluster.runUntil(response::hasMatched);
    response.remove();
    host.freeze();
    assertThat(writer.getStatistics().retries()).isOne();
    cluster.runFor(ofSeconds(101));
    cluster.awaitResult(client.putAsync(KEY, "new"));
    host.unfreeze();

    cluster.runUntil(put::isDone);
    assertThat(cluster.awaitResult(client.getAsync(KEY)).map(KeyValue::valueAsString))
        .contains("new");
    assertThat(put.exceptionNow()).isInstanceOf(OutcomeUnknownException.class);
  }
}

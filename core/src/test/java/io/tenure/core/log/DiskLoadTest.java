package io.tenure.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.state.StateService;
import io.tenure.core.store.LogStore;
import io.tenure.runtime.EventLoop;
import java.lang.reflect.Proxy;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskLoadTest {
  @ParameterizedTest(name = "heapMebibytes={0}")
  @CsvSource({"192,12", "400,25", "8192,128"})
  void limitsQueuedRecordsByHeap(long heapMebibytes, int expectedMebibytes) {
    NodeSettings settings = new NodeSettings();
    NodeContext node =
        new NodeContext(
            new UUID(0, 0), settings, createStub(EventLoop.class), null, null, new Counters());
    ReplicaLogs logs =
        new ReplicaLogs(node, createStub(LogStore.class), createStub(StateService.class));
    DiskLoad load = new DiskLoad(settings, logs, heapMebibytes << 20);

    logs.countAppliedBytes(expectedMebibytes << 20);
    assertThat(load.isDiskBehind()).isFalse();
    logs.countAppliedBytes(1);
    assertThat(load.isDiskBehind()).isTrue();
  }

  private static <T> T createStub(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> method.getReturnType() == long.class ? 0L : null));
  }
}

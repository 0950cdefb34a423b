package io.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.runtime.ScheduledTask;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyEventLoopTest {
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final NettyEventLoop loop = NettyEventLoop.start("test", System::nanoTime, events::add);

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void onDemandLoopEndsItsThreadWhenIdleAndLosesNoTask() throws Exception {
    NettyEventLoop onDemand =
        NettyEventLoop.createOnDemand("on-demand", System::nanoTime, events::add);
    for (int i = 0; i < 500; i++) {
      // Each task races with the end of the previous one's thread.
      onDemand.execute(() -> onDemand.defer(() -> events.add(Thread.currentThread())));
      assertThat(events.take()).isInstanceOf(Thread.class);
    }
    ScheduledTask timer = onDemand.submit(() -> onDemand.schedule(Long.MAX_VALUE, () -> {})).get();
    Thread thread = onDemand.submit(Thread::currentThread).get();
    onDemand.joinThreadIfIdle();
    assertThat(onDemand.submit(Thread::currentThread).get()).isSameAs(thread);
    onDemand.execute(timer::cancel);
    thread.join();
  }

  @Test
  void runsEachThreadsTasksInOrderBeforeClosing() throws Exception {
    List<Integer> expected = IntStream.range(0, 50_000).boxed().toList();
    List<List<Integer>> outputs = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    List<Thread> producers = new ArrayList<>();
    for (List<Integer> output : outputs) {
      producers.add(new Thread(() -> expected.forEach(i -> loop.execute(() -> output.add(i)))));
    }
    producers.forEach(Thread::start);
    for (Thread producer : producers) {
      producer.join();
    }
    loop.close();
    assertThat(outputs).containsOnly(expected);
  }

  @Test
  void runsADueTimerBeforeTheEndOfASlowBacklog() throws Exception {
    AtomicLong clockNanos = new AtomicLong();
    try (NettyEventLoop slow = NettyEventLoop.start("slow", clockNanos::get, events::add)) {
      slow.execute(
          () -> {
            slow.schedule(1_000_000, () -> events.add(clockNanos.get() / 1_000_000));
            for (int i = 0; i < 5_000; i++) {
              slow.execute(() -> clockNanos.addAndGet(1_000_000));
            }
          });
      assertThat((Long) events.take()).as("tasks of 1 ms before the timer").isBetween(1L, 256L);
    }
    assertThat(clockNanos).hasValue(5_000_000_000L);
  }

  @Test
  void retainsNoResultOfACompletedTask() throws Exception {
    WeakReference<Object> result = new WeakReference<>(loop.submit(Object::new).get());
    loop.submit(() -> true).get();
    System.gc();
    assertThat(result.get()).isNull();
  }

  @Test
  void runsNestedDeferredTasksBeforeTheNextIteration() throws Exception {
    loop.execute(
        () -> {
          loop.execute(() -> events.add("next iteration"));
          loop.defer(() -> loop.defer(() -> events.add("deferred")));
          events.add("task");
        });
    assertThat(List.of(events.take(), events.take(), events.take()))
        .containsExactly("task", "deferred", "next iteration");
  }

  @Test
  void runsTimersInDeadlineOrderAndNeverEarly() throws Exception {
    long startNanos = loop.getNanos();
    loop.execute(
        () -> {
          loop.schedule(Long.MAX_VALUE, () -> events.add("overflowed"));
          loop.schedule(10_000_000, () -> events.add("first"));
          loop.schedule(20_000_000, () -> events.add("cancelled")).cancel();
          loop.schedule(30_000_000, () -> events.add(loop.getNanos() - startNanos));
        });
    assertThat(events.take()).isEqualTo("first");
    assertThat((Long) events.take()).isGreaterThanOrEqualTo(30_000_000);
  }

  @Test
  void runsTimersWhileEveryIterationIsSlow() throws Exception {
    loop.execute(
        () -> {
          loop.schedule(0, () -> events.add("timer"));
          repeatSlowTask();
        });
    assertThat(events.take()).isEqualTo("timer");
  }

  @Test
  void continuesAfterReportingException() throws Exception {
    RuntimeException exception = new IllegalStateException("task failed");
    loop.execute(
        () -> {
          throw exception;
        });
    loop.execute(() -> events.add("next task"));
    assertThat(List.of(events.take(), events.take())).containsExactly(exception, "next task");
  }

  @Test
  void runsNothingAfterAbort() {
    loop.execute(
        () -> {
          loop.execute(() -> events.add("task"));
          loop.defer(() -> events.add("deferred"));
          loop.abort();
        });
    loop.close();
    assertThat(events).isEmpty();
    assertThatThrownBy(() -> loop.execute(() -> {})).isInstanceOf(RejectedExecutionException.class);
    assertThat(loop.submit(() -> 1)).isCompletedExceptionally();
  }

  @Test
  void rejectsConfinedCallFromAnotherThread() {
    assertThatThrownBy(() -> loop.defer(() -> {}))
        .hasMessageContaining("confined to event loop 'test'");
  }

  private void repeatSlowTask() {
    long endNanos = loop.getNanos() + 30_000_000;
    while (loop.getNanos() < endNanos) {
      Thread.onSpinWait();
    }
    loop.execute(this::repeatSlowTask);
  }
}

package io.tenure.core.state.committed;

import static io.tenure.core.state.committed.CoalescingWorker.MAX_BATCH_TASKS;

import io.tenure.core.NodeContext;
import io.tenure.core.admission.Caller;
import io.tenure.core.admission.DiskBucket;
import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.WorkClass;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Shares a node's scan threads equally among callers, and a caller's share among its partitions. A
 * caller that has read a large page waits for the disk's token bucket before it gets another turn,
 * so small scans never wait for it.
 */
public final class ScanQueue {
  /** Reads one page. */
  public interface PageTask {
    /** {@code onRead} must get the page's size in bytes, once {@code scanner} has read it. */
    void startRead(Worker scanner, LongConsumer onRead);
  }

  private static final int SCANNER_COUNT = 2;

  /** A batch each for the event loop, the thread that opens views, and the scan thread. */
  private static final int MAX_PAGES_PER_TURN = 3 * MAX_BATCH_TASKS;

  private static final int LARGE_PAGE_BYTES = 64 << 10;

  /** All bulk reads wait for a charge. Only a page that skips due keys can read more than this. */
  private static final int MAX_CHARGED_BYTES = 2 << 20;

  /** It exists while a caller has tasks, and is in {@link #readyQueues} unless it has a turn. */
  private static final class CallerQueue {
    final Caller caller;
    final LinkedHashMap<Integer, ArrayDeque<PageTask>> tasksByPartition = new LinkedHashMap<>();

    /** Doubles while pages are small, which cost less to read than to pass between threads. */
    int pagesPerTurn = 1;

    CallerQueue(Caller caller) {
      this.caller = caller;
    }
  }

  /**
   * One page each of some of a caller's partitions, on one scan thread. While pages are small and
   * no other caller waits, each batch that was read is replaced, so the threads work in a pipeline.
   */
  private final class Turn {
    final CallerQueue queue;
    final Worker scanner;
    int unreadPageCount;
    boolean hasLargePage;

    Turn(CallerQueue queue, Worker scanner) {
      this.queue = queue;
      this.scanner = scanner;
    }

    /** Takes up to {@code maxCount} tasks now, and returns the action that starts them. */
    Runnable takeTasks(int maxCount) {
      List<PageTask> taken = new ArrayList<>();
      for (int count = Math.min(maxCount, queue.tasksByPartition.size()); count > 0; count--) {
        Map.Entry<Integer, ArrayDeque<PageTask>> tasks = queue.tasksByPartition.pollFirstEntry();
        taken.add(tasks.getValue().remove());
        if (!tasks.getValue().isEmpty()) {
          queue.tasksByPartition.put(tasks.getKey(), tasks.getValue());
        }
      }
      unreadPageCount += taken.size();
      return () -> taken.forEach(task -> task.startRead(scanner, this::finishPage));
    }

    void finishPage(long byteCount) {
      disk.chargeBytes(Math.min(byteCount, MAX_CHARGED_BYTES), loop.getNanos());
      hasLargePage |= byteCount >= LARGE_PAGE_BYTES;
      if (--unreadPageCount > 0) {
        if (unreadPageCount == MAX_PAGES_PER_TURN - MAX_BATCH_TASKS
            && !hasLargePage
            && readyQueues.isEmpty()) {
          scheduler.execute(WorkClass.BACKGROUND, takeTasks(MAX_BATCH_TASKS));
        }
        return;
      }
      idleScanners.push(scanner);
      queue.pagesPerTurn = hasLargePage ? 1 : Math.min(MAX_PAGES_PER_TURN, 2 * queue.pagesPerTurn);
      if (hasLargePage) {
        job.wake();
        disk.submitRead(0, () -> endTurn(queue));
      } else {
        endTurn(queue);
      }
    }
  }

  private final EventLoop loop;
  private final DiskBucket disk;
  private final ArrayDeque<Worker> idleScanners = new ArrayDeque<>();
  private final IdentityHashMap<Caller, CallerQueue> queuesByCaller = new IdentityHashMap<>();
  private final ArrayDeque<CallerQueue> readyQueues = new ArrayDeque<>();
  private final LoopScheduler scheduler;
  private final LoopScheduler.Job job;

  ScanQueue(NodeContext context, Worker.Factory workers) {
    loop = context.loop();
    disk = context.admission().disk();
    scheduler = context.admission().scheduler();
    job = scheduler.createJob(WorkClass.BACKGROUND, this::startNextTask);
    for (int i = 0; i < SCANNER_COUNT; i++) {
      idleScanners.add(new CoalescingWorker(loop, workers.createWorker("state-scanner-" + i)));
    }
  }

  public void addTask(Caller caller, int partition, PageTask task) {
    CallerQueue queue = queuesByCaller.get(caller);
    if (queue == null) {
      queue = new CallerQueue(caller);
      queuesByCaller.put(caller, queue);
      readyQueues.add(queue);
      job.wake();
    }
    queue.tasksByPartition.computeIfAbsent(partition, _ -> new ArrayDeque<>(1)).add(task);
  }

  private boolean startNextTask() {
    if (readyQueues.isEmpty() || idleScanners.isEmpty()) {
      return false;
    }
    CallerQueue queue = readyQueues.remove();
    new Turn(queue, idleScanners.pop()).takeTasks(queue.pagesPerTurn).run();
    return true;
  }

  private void endTurn(CallerQueue queue) {
    if (queue.tasksByPartition.isEmpty()) {
      queuesByCaller.remove(queue.caller);
    } else {
      readyQueues.add(queue);
    }
    job.wake();
  }
}

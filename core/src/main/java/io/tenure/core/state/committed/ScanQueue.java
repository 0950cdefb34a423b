package io.tenure.core.state.committed;

import io.tenure.core.NodeContext;
import io.tenure.core.admission.Caller;
import io.tenure.core.admission.DiskBucket;
import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.WorkClass;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Worker;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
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
  private static final int MAX_PAGES_PER_TURN = 64;
  private static final int LARGE_PAGE_BYTES = 64 << 10;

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

  /** One page each of some of a caller's partitions, on one scan thread. */
  private final class Turn {
    final CallerQueue queue;
    final Worker scanner;
    int unreadPageCount;
    boolean hasLargePage;

    Turn(CallerQueue queue, Worker scanner) {
      this.queue = queue;
      this.scanner = scanner;
      this.unreadPageCount = Math.min(queue.pagesPerTurn, queue.tasksByPartition.size());
    }

    void finishPage(long byteCount) {
      disk.chargeBytes(byteCount, loop.getNanos());
      hasLargePage |= byteCount >= LARGE_PAGE_BYTES;
      if (--unreadPageCount > 0) {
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
  private final LoopScheduler.Job job;

  ScanQueue(NodeContext context) {
    loop = context.loop();
    disk = context.admission().disk();
    job = context.admission().scheduler().createJob(WorkClass.BACKGROUND, this::startNextTask);
    for (int i = 0; i < SCANNER_COUNT; i++) {
      idleScanners.add(
          new CoalescingWorker(loop, context.workers().createWorker("state-scanner-" + i)));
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
    Turn turn = new Turn(queue, idleScanners.pop());
    for (int count = turn.unreadPageCount; count > 0; count--) {
      Map.Entry<Integer, ArrayDeque<PageTask>> tasks = queue.tasksByPartition.pollFirstEntry();
      PageTask task = tasks.getValue().remove();
      if (!tasks.getValue().isEmpty()) {
        queue.tasksByPartition.put(tasks.getKey(), tasks.getValue());
      }
      task.startRead(turn.scanner, turn::finishPage);
    }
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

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

  /** It exists while a caller has tasks, and is in {@link #readyLanes} unless it has a turn. */
  private static final class Lane {
    final Caller caller;
    final LinkedHashMap<Integer, ArrayDeque<PageTask>> tasksByPartition = new LinkedHashMap<>();

    /** Doubles while pages are small, which cost less to read than to pass between threads. */
    int pagesPerTurn = 1;

    Lane(Caller caller) {
      this.caller = caller;
    }
  }

  /** One page each of some of a lane's partitions, on one scan thread. */
  private final class Turn {
    final Lane lane;
    final Worker scanner;
    int unreadPageCount;
    boolean hasLargePage;

    Turn(Lane lane, Worker scanner) {
      this.lane = lane;
      this.scanner = scanner;
      this.unreadPageCount = Math.min(lane.pagesPerTurn, lane.tasksByPartition.size());
    }

    void finishPage(long byteCount) {
      disk.chargeBytes(byteCount, loop.getNanos());
      hasLargePage |= byteCount >= LARGE_PAGE_BYTES;
      if (--unreadPageCount > 0) {
        return;
      }
      idleScanners.push(scanner);
      lane.pagesPerTurn = hasLargePage ? 1 : Math.min(MAX_PAGES_PER_TURN, 2 * lane.pagesPerTurn);
      if (hasLargePage) {
        job.wake();
        disk.submitRead(0, () -> endTurn(lane));
      } else {
        endTurn(lane);
      }
    }
  }

  private final EventLoop loop;
  private final DiskBucket disk;
  private final ArrayDeque<Worker> idleScanners = new ArrayDeque<>();
  private final IdentityHashMap<Caller, Lane> lanesByCaller = new IdentityHashMap<>();
  private final ArrayDeque<Lane> readyLanes = new ArrayDeque<>();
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
    Lane lane = lanesByCaller.get(caller);
    if (lane == null) {
      lane = new Lane(caller);
      lanesByCaller.put(caller, lane);
      readyLanes.add(lane);
      job.wake();
    }
    lane.tasksByPartition.computeIfAbsent(partition, _ -> new ArrayDeque<>(1)).add(task);
  }

  private boolean startNextTask() {
    if (readyLanes.isEmpty() || idleScanners.isEmpty()) {
      return false;
    }
    Lane lane = readyLanes.remove();
    Turn turn = new Turn(lane, idleScanners.pop());
    for (int count = turn.unreadPageCount; count > 0; count--) {
      Map.Entry<Integer, ArrayDeque<PageTask>> tasks = lane.tasksByPartition.pollFirstEntry();
      PageTask task = tasks.getValue().remove();
      if (!tasks.getValue().isEmpty()) {
        lane.tasksByPartition.put(tasks.getKey(), tasks.getValue());
      }
      task.startRead(turn.scanner, turn::finishPage);
    }
    return true;
  }

  private void endTurn(Lane lane) {
    if (lane.tasksByPartition.isEmpty()) {
      lanesByCaller.remove(lane.caller);
    } else {
      readyLanes.add(lane);
    }
    job.wake();
  }
}

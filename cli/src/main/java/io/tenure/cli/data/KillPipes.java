package io.tenure.cli.data;

import io.tenure.cli.common.Libc;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Pipes that make the kernel kill the watchdog's descendants once this JVM and the watchdog, which
 * alone share them, have both exited. Each pipe has one target: a pid, or a negated process group.
 * A group also covers the processes that start in it later.
 */
final class KillPipes implements AutoCloseable {
  /** The watchdog can only inherit pipes, so their number is fixed at its start. */
  private static final int DESCENDANT_PIPE_COUNT = 64;

  private static final int FIXED_PIPE_COUNT = 3;
  private static final int MAX_LISTING_COUNT = 10;

  private final long ownPid = ProcessHandle.current().pid();

  /** The first are those of the command, this process's own group and the runner. */
  private final List<Libc.Pipe> pipes = new ArrayList<>();

  private final Deque<Libc.Pipe> freePipes = new ArrayDeque<>();
  private final Map<Integer, Libc.Pipe> pipesByTarget = new HashMap<>();
  private boolean closed;

  KillPipes() throws IOException {
    // Most of a low limit stays available to the JVM.
    long pipeCount = Math.min(DESCENDANT_PIPE_COUNT, Libc.countFreeDescriptors() / 8);
    for (int index = 0; index < pipeCount + FIXED_PIPE_COUNT; index++) {
      pipes.add(Libc.createPipe());
      Libc.minimizeCapacity(pipes.getLast());
    }
    freePipes.addAll(pipes.subList(FIXED_PIPE_COUNT, pipes.size()));
  }

  List<Integer> listDescriptors() {
    return pipes.stream()
        .flatMap(pipe -> Stream.of(pipe.readDescriptor(), pipe.writeDescriptor()))
        .toList();
  }

  /** Targets the command before it starts. */
  synchronized void setCommandTarget(int target) {
    if (!closed) {
      Libc.killOnLastClose(pipes.getFirst(), target);
    }
  }

  /** Targets the runner, whose death kills every process that it traces. */
  synchronized void setRunnerTarget(int pid) {
    if (!closed) {
      Libc.killOnLastClose(pipes.get(2), pid);
    }
  }

  /**
   * Returns whether this process leads a session that has no other process. A process can join only
   * a group of its own session, so every later member of this one's group is its descendant.
   */
  static boolean isAloneInSession() {
    return isAloneInSession(ProcessHandle.current().pid(), KillPipes::listPids, Libc::getSessionId);
  }

  /**
   * A listed process that has exited may have left a child in the session, so the listing is then
   * repeated. {@code sessionReader} returns -1 for such a process.
   */
  static boolean isAloneInSession(
      long pid, Supplier<List<Long>> pidLister, LongToIntFunction sessionReader) {
    if (sessionReader.applyAsInt(pid) != pid) {
      return false;
    }
    Set<Long> checkedPids = new HashSet<>(List.of(pid));
    for (int listingCount = 0; listingCount < MAX_LISTING_COUNT; listingCount++) {
      boolean hasExitedProcess = false;
      for (long otherPid : pidLister.get()) {
        if (checkedPids.add(otherPid)) {
          int sessionId = sessionReader.applyAsInt(otherPid);
          if (sessionId == pid) {
            return false;
          }
          hasExitedProcess |= sessionId < 0;
        }
      }
      if (!hasExitedProcess) {
        return true;
      }
    }
    return false;
  }

  /** Unlike {@link ProcessHandle#allProcesses}, it keeps a process that exits meanwhile. */
  private static List<Long> listPids() {
    return Stream.of(Objects.requireNonNull(new File("/proc").list()))
        .filter(name -> Character.isDigit(name.charAt(0)))
        .map(Long::valueOf)
        .toList();
  }

  /** Targets this process's group. It must have been {@link #isAloneInSession}. */
  synchronized void targetOwnGroup() {
    if (!closed) {
      Libc.killOnLastClose(pipes.get(1), Math.toIntExact(-ownPid));
    }
  }

  /** Targets the present descendants of {@code watchdogPid}. Earlier targets keep their pipes. */
  void updateTargets(long watchdogPid) {
    List<Integer> pids = listChildren(watchdogPid);
    for (int index = 0; index < pids.size(); index++) {
      pids.addAll(listChildren(pids.get(index)));
    }
    Set<Integer> descendants = Set.copyOf(pids);
    assignPipes(pids.stream().map(pid -> selectTarget(pid, descendants)).distinct().toList());
  }

  /** Returns the group of {@code pid} if only descendants are in it, and otherwise {@code pid}. */
  private int selectTarget(int pid, Set<Integer> descendants) {
    int groupId = Libc.getProcessGroupId(pid);
    boolean isExclusive =
        groupId != Libc.getProcessGroupId(ownPid)
            && (descendants.contains(groupId)
                || Libc.getSessionId(pid) != Libc.getSessionId(ownPid));
    return isExclusive && groupId > 0 ? -groupId : pid;
  }

  /** A free pipe keeps its former target, which the kernel never confuses with a reused pid. */
  private synchronized void assignPipes(List<Integer> targets) {
    if (closed) {
      return;
    }
    for (int target : List.copyOf(pipesByTarget.keySet())) {
      if (!targets.contains(target)) {
        freePipes.add(Objects.requireNonNull(pipesByTarget.remove(target)));
      }
    }
    for (int target : targets) {
      if (!freePipes.isEmpty() && !pipesByTarget.containsKey(target)) {
        Libc.killOnLastClose(freePipes.element(), target);
        pipesByTarget.put(target, freePipes.remove());
      }
    }
  }

  private static List<Integer> listChildren(long pid) {
    List<Integer> children = new ArrayList<>();
    String[] threadIds = new File("/proc/%d/task".formatted(pid)).list();
    for (String threadId : Objects.requireNonNullElse(threadIds, new String[0])) {
      try {
        Stream.of(
                Files.readString(Path.of("/proc/%d/task/%s/children".formatted(pid, threadId)))
                    .split(" ", -1))
            .filter(text -> !text.isBlank())
            .forEach(text -> children.add(Integer.valueOf(text)));
      } catch (IOException _) {
        // The thread has exited, and the next scan finds its children under their new parent.
      }
    }
    return children;
  }

  /** Closes the pipes without a kill. Call this once no descendant is left. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      pipes.forEach(pipe -> Libc.killOnLastClose(pipe, 0));
      listDescriptors().forEach(Libc::closeDescriptor);
    }
  }
}

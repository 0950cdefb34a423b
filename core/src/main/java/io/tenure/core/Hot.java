package io.tenure.core;

import java.util.*;

public final class Hot {
  static final String P = "primary ", PS = "log.state.primary";
  static final String GET =
      "primary primary.membership primary.membership.config primary.membership.requiredStreams"
          + " primary.membership.requiredStreams.* primary.replies"
          + " primary.replies.unconfirmedReplies primary.replies.unconfirmedReplies.elements"
          + " primary.replies.uncommittedReplies log log.state log.clock log.state.committed"
          + " log.state.committed.rows log.state.committed.rows.pinnedKeys"
          + " log.state.committed.loads log.state.committed.loads.tasks @ @.fenceQueue"
          + " @.fenceQueue.calls @.keyReader @.responder @.state";
  static final String LOG =
      " log.tail log.tail.records log.tailGaps log.tailGaps.gaps log.ages log.ages.samples"
          + " log.applyLimits # #.journalRecords #.journalGaps #.journalGaps.gaps";
  static final String STATE =
      " log.state.committed.requests log.state.committed.requests.sessions"
          + " log.state.committed.requests.packedSessions"
          + " log.state.committed.requests.localRetention log.state.committed.header"
          + " log.state.committed.leases log.state.committed.rows.dirtyRows"
          + " log.state.committed.keyspace";
  static final String[] SETS = {
    GET,
    GET
        + LOG
        + STATE
        + " @.admission @.evaluator @.state.pendingRecords @.state.pendingRecords.elements"
        + " @.state.pendingByRequestId @.state.effects @.state.commitTasks primary.windowShare"
        + " primary.advisor primary.ttlConfirmations primary.ttlConfirmations.heldRequests"
        + " primary.membership.listedNodeIds primary.membership.listedNodeIds.words"
        + " primary.membership.streams primary.membership.streams.*.ageExchange"
        + " primary.membership.streams.*.sentPosition primary.membership.config.window",
    "secondary secondary.ageExchange transfer transfer.lostRecords reserveGuard log log.clock"
        + LOG,
    "log.state log.state.committed log.state.committed.rows log.tail log.tail.records log.tailGaps"
        + " log.tailGaps.gaps log.applyLimits #"
        + STATE
  };
  public static final Object[][] SET = new Object[5 * 16384][];
  public static final Object[] REPLICAS = new Object[16384];
  static final long[] NANOS = new long[20], COUNT = new long[20];
  static int mode;
  static long sum, next, builds;

  static void walk(Object o, String[] p, int i, Set<Object> out) {
    if (o == null) return;
    if (i == p.length) {
      out.add(o);
      return;
    }
    if (p[i].equals("*")) {
      for (Object e : (Object[]) o) walk(e, p, i + 1, out);
      return;
    }
    try {
      var f = o.getClass().getDeclaredField(p[i]);
      f.setAccessible(true);
      walk(f.get(o), p, i + 1, out);
    } catch (Exception e) {
      if (builds < 5) System.err.println("HOT " + e);
    }
  }

  public static void build(int partition, Object replica) {
    for (int k = 0; k < 4; k++) {
      List<Object> l = new ArrayList<>();
      Set<Object> s = Collections.newSetFromMap(new IdentityHashMap<>());
      l.add(replica);
      for (String x : SETS[k].split(" ")) {
        s.clear();
        if (x.startsWith("#")) {
          walk(replica, "log.store.table.logsByPartition".split("\\."), 0, s);
          Object pl = ((Object[]) s.iterator().next())[partition];
          s.clear();
          walk(pl, x.split("\\."), 1, s);
        } else walk(replica, x.replace("@", PS).split("\\."), 0, s);
        l.addAll(s);
      }
      SET[partition * 5 + k] = l.toArray();
    }
    builds++;
  }

  public static long start(int kind, int partition) {
    long t = System.nanoTime();
    if (mode == 1) {
      Object[] a = SET[partition * 5 + kind];
      if (a != null) {
        int c = 0;
        for (Object o : a) c += o.getClass() == Hot.class ? 1 : 0;
        sum += c;
      }
    }
    return t;
  }

  public static void end(int kind, long t) {
    long d = System.nanoTime() - t;
    if (d < 30000) {
      NANOS[kind * 2 + mode] += d;
      COUNT[kind * 2 + mode]++;
    }
  }

  static int cursor;
  static long ticks;

  public static void tick() {
    ticks++;
    mode = (int) (ticks / 10 % 2);
    if (ticks > 1000)
      for (int i = 0; i < 24 && cursor < 16384; i++, cursor++)
        if (REPLICAS[cursor] != null) build(cursor, REPLICAS[cursor]);
    if (ticks % 500 == 0) {
      StringBuilder b = new StringBuilder("HOT " + cursor);
      String[] n = {"get", "write", "append", "apply", "ack", "notice", "sync", "send"};
      for (int k = 0; k < 8; k++)
        b.append(
            " "
                + n[k]
                + " "
                + NANOS[2 * k] / Math.max(1, COUNT[2 * k])
                + "/"
                + NANOS[2 * k + 1] / Math.max(1, COUNT[2 * k + 1])
                + " n="
                + COUNT[2 * k]);
      System.err.println(b);
      Arrays.fill(NANOS, 0);
      Arrays.fill(COUNT, 0);
    }
  }
}

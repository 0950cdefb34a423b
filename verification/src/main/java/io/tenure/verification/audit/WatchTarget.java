package io.tenure.verification.audit;

import java.util.List;

/** What a watch follows. No key of the audit has the name of a lock. */
record WatchTarget(Kind kind, String name) {
  enum Kind {
    KEY,
    LOCK,
    PREFIX
  }

  List<FeedEntry> selectChanges(List<FeedEntry> feed) {
    return feed.stream()
        .filter(entry -> entry.changesState() && includesName(entry.key()))
        .toList();
  }

  private boolean includesName(String candidate) {
    return kind == Kind.PREFIX ? candidate.startsWith(name) : candidate.equals(name);
  }
}

package io.tenure.verification.audit;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A recording, with the registers that its final feed describes. The feed only proposes an order of
 * the changes: the checks compare it with every call's result, every reader and the final state.
 */
final class RecordedRun {
  final List<FeedEntry> finalFeed;
  final NavigableMap<String, Register> registers = new TreeMap<>();
  private final List<Event> events;

  RecordedRun(List<Event> events) {
    this.events = events;
    finalFeed =
        listEvents(Event.Delivery.class).stream()
            .filter(delivery -> delivery.reader().equals(Event.Delivery.FINAL_READER))
            .flatMap(delivery -> delivery.entries().stream())
            .toList();
    finalFeed.stream()
        .filter(FeedEntry::changesState)
        .forEach(change -> getRegister(change.key()).addChange(change));
  }

  static Findings checkEvents(List<Event> events) {
    RecordedRun run = new RecordedRun(events);
    Findings findings = new Findings();
    new CallChecks(run, findings).checkCalls();
    new ListingChecks(run, findings).checkListings();
    new WatchChecks(run, findings).checkWatches();
    run.registers.values().forEach(register -> register.checkLinearizability(findings));
    new HoldChecks(run, findings).checkHolds();
    new FeedChecks(run, findings).checkReaders();
    new ResourceChecks(run, findings).checkResources();
    return findings;
  }

  <T extends Event> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  Register getRegister(String key) {
    return registers.computeIfAbsent(key, _ -> new Register());
  }
}

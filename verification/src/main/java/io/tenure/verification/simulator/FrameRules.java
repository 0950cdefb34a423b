package io.tenure.verification.simulator;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.simulation.FrameFilter;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The rules that hold, drop or observe frames. A rule sees a frame when its receiver is about to
 * handle it.
 */
public final class FrameRules {
  private final SimulatedNetwork network;
  private final List<Consumer<SimulatedFrame>> listeners = new ArrayList<>();
  private List<Rule> rules = List.of();

  /** An active rule. */
  public final class Rule {
    private final Predicate<SimulatedFrame> selector;
    private final FrameFilter.Action action;
    private int matchCount;

    private Rule(Predicate<SimulatedFrame> selector, FrameFilter.Action action) {
      this.selector = selector;
      this.action = action;
    }

    public boolean hasMatched() {
      return matchCount > 0;
    }

    /** Returns the number of matches. A held frame matches again whenever the rules change. */
    public int getMatchCount() {
      return matchCount;
    }

    /** Ends this rule, and delivers the frames that it held. */
    public void remove() {
      setRules(rules.stream().filter(rule -> !rule.equals(this)).toList());
    }
  }

  FrameRules(SimulatedNetwork network) {
    this.network = network;
    network.setFrameFilter(this::applyRules);
  }

  /**
   * Selects the frames of {@code type}, a {@link FrameTypes} constant, from {@code source} to
   * {@code target}.
   */
  public static Predicate<SimulatedFrame> selectFrames(
      SimulatedHost source, SimulatedHost target, int type) {
    return frame ->
        frame.type() == type
            && frame.source().equals(source.getMachine())
            && frame.target().equals(target.getMachine());
  }

  /**
   * Holds each selected frame, and the later frames of its connection, even beyond the end of its
   * sender.
   */
  public Rule holdFrames(Predicate<SimulatedFrame> selector) {
    return addRule(selector, FrameFilter.Action.HOLD);
  }

  /** Loses each selected frame and resets its connection. */
  public Rule dropFrames(Predicate<SimulatedFrame> selector) {
    return addRule(selector, FrameFilter.Action.DROP);
  }

  /** Keeps direct clients from bypassing another rule through a node that forwards. */
  public Rule blockForwarding() {
    return dropFrames(
        frame ->
            frame.type() == FrameTypes.HELLO
                && List.of(Role.FORWARDING, Role.FORWARDED_FEED)
                    .contains(Hello.decode(frame.body()).role()));
  }

  /** Counts the selected frames that no earlier rule holds or drops. */
  public Rule countFrames(Predicate<SimulatedFrame> selector) {
    return addRule(selector, FrameFilter.Action.DELIVER);
  }

  /** Ends every rule, and delivers the frames that they held. */
  public void removeRules() {
    setRules(List.of());
  }

  /** Passes every delivered frame to {@code listener}. */
  public void addListener(Consumer<SimulatedFrame> listener) {
    listeners.add(listener);
  }

  private Rule addRule(Predicate<SimulatedFrame> selector, FrameFilter.Action action) {
    Rule rule = new Rule(selector, action);
    setRules(Stream.concat(rules.stream(), Stream.of(rule)).toList());
    return rule;
  }

  private void setRules(List<Rule> newRules) {
    rules = newRules;
    network.setFrameFilter(this::applyRules);
  }

  private FrameFilter.Action applyRules(SimulatedFrame frame) {
    for (Rule rule : rules) {
      if (rule.selector.test(frame)) {
        rule.matchCount++;
        if (rule.action != FrameFilter.Action.DELIVER) {
          return rule.action;
        }
      }
    }
    listeners.forEach(listener -> listener.accept(frame));
    return FrameFilter.Action.DELIVER;
  }
}

package io.tenure.verification.simulator.fault;

import io.tenure.protocol.FrameTypes;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.SimulatedNetwork;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedManager;
import io.tenure.verification.simulator.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Loss, delay, resets and partitions. */
final class NetworkFaults {
  private final FaultContext context;
  private final RandomChoices choices;
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;

  NetworkFaults(FaultContext context) {
    this.context = context;
    this.choices = context.choices;
    this.cluster = context.cluster;
    this.network = cluster.getNetwork();
  }

  List<Fault> listFaults() {
    return List.of(
        new Fault(
            "packet_loss",
            _ -> {
              network.setLossProbability(choices.drawLogUniform(1, 30) / 100.0);
              context.scheduleRepair(() -> network.setLossProbability(0));
            }),
        new Fault(
            "connection_resets",
            _ -> {
              network.setResetProbability(choices.drawLogUniform(1, 20) / 100.0);
              context.scheduleRepair(() -> network.setResetProbability(0));
            }),
        new Fault("link_delay", this::delayLinks),
        new Fault("connection_stall", this::stallConnections),
        Fault.createTolerable(
            "isolation", server -> blockLinks(List.of(server), listHosts(), true)),
        Fault.createTolerable(
            "isolation_from_servers",
            server -> blockLinks(List.of(server), cluster.getServers(), true)),
        Fault.createTolerable(
            "isolation_from_managers",
            server -> blockLinks(List.of(server), cluster.getManagers(), choices.drawBoolean(0.5))),
        Fault.createTolerable(
            "one_way_partition", server -> blockLinks(List.of(server), drawHosts(), false)),
        new Fault(
            "partition",
            _ -> {
              List<SimulatedHost> side = drawHosts();
              blockLinks(
                  side, listHosts().stream().filter(host -> !side.contains(host)).toList(), true);
            }),
        new Fault(
            "client_partition",
            _ -> blockLinks(List.of(context.drawClient()), drawHosts(), choices.drawBoolean(0.5))));
  }

  void blockLinks(
      List<? extends SimulatedHost> firstSide,
      List<? extends SimulatedHost> secondSide,
      boolean bothDirections) {
    changeLinks(
        "blocked", firstSide, secondSide, bothDirections, network::blockLink, network::unblockLink);
  }

  private void delayLinks(SimulatedServer server) {
    Duration delay = choices.drawMillis(10, choices.drawBoolean(0.8) ? 400 : 4_000);
    changeLinks(
        "delayed by " + delay.toMillis() + " ms",
        List.of(server),
        drawHosts(),
        choices.drawBoolean(0.5),
        (source, target) -> network.setExtraDelay(source, target, delay),
        (source, target) -> network.setExtraDelay(source, target, Duration.ZERO));
  }

  /** Stalls one kind of connection to {@code server}, so that its other connections bypass it. */
  private void stallConnections(SimulatedServer server) {
    int type =
        server instanceof SimulatedManager
            ? choices.drawElement(List.of(FrameTypes.MANAGER_LINK, FrameTypes.MANAGER_ENVELOPE))
            : choices.drawElement(
                List.of(
                    FrameTypes.APPEND,
                    FrameTypes.ACKNOWLEDGEMENT,
                    FrameTypes.MAP_UPDATE,
                    FrameTypes.REQUEST,
                    FrameTypes.TRANSFER_CHUNK,
                    FrameTypes.HELLO));
    List<SimulatedMachine> sources = drawHosts().stream().map(SimulatedHost::getMachine).toList();
    cluster.addTraceLine("frames of type %d from %s to %s are held", type, sources, server);
    FrameRules.Rule rule =
        cluster
            .getFrameRules()
            .holdFrames(
                frame ->
                    frame.type() == type
                        && frame.target().equals(server.getMachine())
                        && sources.contains(frame.source()));
    context.scheduleRepair(
        () -> {
          cluster.addTraceLine("frames of type %d to %s are released", type, server);
          rule.remove();
        });
  }

  private void changeLinks(
      String description,
      List<? extends SimulatedHost> firstSide,
      List<? extends SimulatedHost> secondSide,
      boolean bothDirections,
      BiConsumer<SimulatedMachine, SimulatedMachine> change,
      BiConsumer<SimulatedMachine, SimulatedMachine> repair) {
    boolean reversed = choices.drawBoolean(0.5);
    LinkSet links =
        new LinkSet(
            reversed ? secondSide : firstSide, reversed ? firstSide : secondSide, bothDirections);
    cluster.addTraceLine("%s are %s", links, description);
    links.forEachLink(change);
    context.scheduleRepair(
        () -> {
          cluster.addTraceLine("%s are no longer %s", links, description);
          links.forEachLink(repair);
        });
  }

  private List<SimulatedHost> listHosts() {
    return Stream.<SimulatedHost>concat(
            cluster.getServers().stream(), context.workload.getHosts().stream())
        .toList();
  }

  private List<SimulatedHost> drawHosts() {
    double probability = choices.drawElement(List.of(0.3, 0.5, 0.9));
    return listHosts().stream().filter(_ -> choices.drawBoolean(probability)).toList();
  }

  private record LinkSet(
      List<? extends SimulatedHost> sources,
      List<? extends SimulatedHost> targets,
      boolean bothDirections) {
    void forEachLink(BiConsumer<SimulatedMachine, SimulatedMachine> action) {
      for (SimulatedHost source : sources) {
        for (SimulatedHost target : targets) {
          if (!source.equals(target)) {
            action.accept(source.getMachine(), target.getMachine());
            if (bothDirections) {
              action.accept(target.getMachine(), source.getMachine());
            }
          }
        }
      }
    }

    @Override
    public String toString() {
      return "the links %s %s %s".formatted(sources, bothDirections ? "<->" : "->", targets);
    }
  }
}

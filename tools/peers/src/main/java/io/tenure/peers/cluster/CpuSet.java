package io.tenure.peers.cluster;

import io.tenure.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The CPUs of one trial at a time: a pair for each server, and the rest for the generator. */
public record CpuSet(List<Integer> cpus) {
  public static final int SERVER_COUNT = 3;
  private static final int CPUS_PER_SERVER = 2;
  public static final int SERVER_CPU_COUNT = SERVER_COUNT * CPUS_PER_SERVER;
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,4})(?:-([0-9]{1,4}))?");

  /** Parses a list such as {@code 0-5,8,10-15}, and keeps its order. */
  public static CpuSet parse(String text) {
    List<Integer> cpus = new ArrayList<>();
    for (String range : text.split(",", -1)) {
      Matcher matcher = RANGE.matcher(range);
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "'%s' is not a CPU list such as 0-5,8-15".formatted(text));
      }
      int first = Integer.parseInt(matcher.group(1));
      int last = matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
      Limits.checkRange("the start of range " + range, first, 0, last);
      IntStream.rangeClosed(first, last).forEach(cpus::add);
    }
    if (cpus.size() <= SERVER_CPU_COUNT) {
      throw new IllegalArgumentException(
          "'%s' has %d CPUs; a CPU set needs at least %d"
              .formatted(text, cpus.size(), SERVER_CPU_COUNT + 1));
    }
    return new CpuSet(List.copyOf(cpus));
  }

  /** Returns the kernel's list of the hardware threads that share a core with {@code cpu}. */
  public static Path getSiblingsFile(int cpu) {
    return Path.of("/sys/devices/system/cpu/cpu" + cpu, "topology/thread_siblings_list");
  }

  public String formatServerCpus(int serverIndex) {
    return formatCpus(serverIndex * CPUS_PER_SERVER, (serverIndex + 1) * CPUS_PER_SERVER);
  }

  public String formatGeneratorCpus() {
    return formatCpus(SERVER_CPU_COUNT, cpus.size());
  }

  /** Describes the assignment of CPUs, and which of them are hyperthread siblings. */
  public String describeTopology() throws IOException {
    Set<String> siblingGroups = new LinkedHashSet<>();
    for (int cpu : cpus) {
      String siblings = Files.readString(getSiblingsFile(cpu)).strip();
      if (!siblings.equals(Integer.toString(cpu))) {
        siblingGroups.add(siblings);
      }
    }
    return "Servers on CPUs %s; generator on %s. Hyperthread siblings that the kernel reports: %s."
        .formatted(
            IntStream.range(0, SERVER_COUNT)
                .mapToObj(this::formatServerCpus)
                .collect(Collectors.joining(" / ")),
            formatGeneratorCpus(),
            siblingGroups.isEmpty() ? "none" : String.join(" / ", siblingGroups));
  }

  private String formatCpus(int fromIndex, int toIndex) {
    return cpus.subList(fromIndex, toIndex).stream()
        .map(String::valueOf)
        .collect(Collectors.joining(","));
  }
}

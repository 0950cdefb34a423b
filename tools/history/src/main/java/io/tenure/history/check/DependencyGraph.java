package io.tenure.history.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A directed graph whose nodes are numbered from 0. */
final class DependencyGraph {
  private final List<List<Integer>> successors = new ArrayList<>();

  DependencyGraph(int nodeCount) {
    while (successors.size() < nodeCount) {
      addNode();
    }
  }

  int addNode() {
    successors.add(new ArrayList<>(2));
    return successors.size() - 1;
  }

  /** Ignores a loop, and an edge with an end of -1. */
  void addEdge(int source, int target) {
    if (source >= 0 && target >= 0 && source != target) {
      successors.get(source).add(target);
    }
  }

  /** Returns the nodes of a short cycle in order, or none if the graph has no cycle. */
  List<Integer> findCycle() {
    int[] edgeIndexes = new int[successors.size()];
    BitSet openNodes = new BitSet();
    Deque<Integer> path = new ArrayDeque<>();
    for (int root = 0; root < successors.size(); root++) {
      path.push(root);
      while (!path.isEmpty()) {
        int node = path.element();
        boolean finished = edgeIndexes[node] == successors.get(node).size();
        openNodes.set(node, !finished);
        if (finished) {
          path.pop();
          continue;
        }
        int next = successors.get(node).get(edgeIndexes[node]++);
        if (openNodes.get(next)) {
          return findShortestCycle(next);
        }
        path.push(next);
      }
    }
    return List.of();
  }

  private List<Integer> findShortestCycle(int start) {
    Map<Integer, Integer> predecessors = new HashMap<>();
    Deque<Integer> frontier = new ArrayDeque<>(List.of(start));
    while (!predecessors.containsKey(start)) {
      int node = frontier.remove();
      successors.get(node).stream()
          .filter(next -> predecessors.putIfAbsent(next, node) == null)
          .forEach(frontier::add);
    }
    List<Integer> cycle = new ArrayList<>();
    int node = start;
    do {
      node = Objects.requireNonNull(predecessors.get(node));
      cycle.add(node);
    } while (node != start);
    return cycle.reversed();
  }
}

package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SessionCheckTest {
  @Test
  void listsProcessesAgainAfterOneHasExited() {
    assertThat(isAloneBesideChildOfExitedProcess(/* childSessionId= */ 1)).isFalse();
    assertThat(isAloneBesideChildOfExitedProcess(/* childSessionId= */ 3)).isTrue();
  }

  private static boolean isAloneBesideChildOfExitedProcess(int childSessionId) {
    Iterator<List<Long>> listings = List.of(List.of(1L, 2L), List.of(1L, 3L)).iterator();
    Map<Long, Integer> sessionIds = Map.of(1L, 1, 3L, childSessionId);
    return KillPipes.isAloneInSession(1, listings::next, pid -> sessionIds.getOrDefault(pid, -1));
  }
}

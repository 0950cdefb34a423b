package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.common.Libc;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A shell stands for the watchdog, and closing the descriptors for the exit of all supervisors. */
@Timeout(60)
class KillPipesTest {
  private final KillPipes pipes = new KillPipes();
  private Process parent;

  KillPipesTest() throws IOException {}

  @AfterEach
  void stopProcesses() {
    parent.descendants().forEach(ProcessHandle::destroyForcibly);
    parent.destroyForcibly();
  }

  @Test
  void killsDescendantInCallersGroupButNotThatGroup() throws Exception {
    // The output ends only when the grandchild has exited too.
    startParent("sh -c 'sh -c \"echo started; exec sleep 100\"; true'; echo $?");
    pipes.updateTargets(parent.pid());

    closeDescriptors();
    assertThat(parent.inputReader().lines()).containsExactly("137");
  }

  @Test
  void killsProcessThatStartsInDescendantsSessionAfterTheScan() throws Exception {
    startParent(
        """
        setsid -w sh -c 'echo started; read line; sh -c "echo forked; exec sleep 100"; true'
        echo $?
        """);
    pipes.updateTargets(parent.pid());
    parent.outputWriter().append("\n").flush();
    assertThat(parent.inputReader().readLine()).isEqualTo("forked");

    closeDescriptors();
    assertThat(parent.inputReader().lines()).containsExactly("137");
  }

  @Test
  void reusesPipesOfExitedDescendants() throws Exception {
    startParent("for _ in $(seq 100); do sh -c 'echo started; read line'; done; echo $?");
    for (int count = 1; count < 100; count++) {
      pipes.updateTargets(parent.pid());
      parent.outputWriter().append("\n").flush();
      assertThat(parent.inputReader().readLine()).isEqualTo("started");
    }
    pipes.updateTargets(parent.pid());

    closeDescriptors();
    assertThat(parent.inputReader().lines()).containsExactly("137");
  }

  @Test
  void killsNothingWhenClosed() throws Exception {
    startParent("sh -c 'echo started; cat'; echo $?");
    pipes.updateTargets(parent.pid());

    pipes.close();
    parent.outputWriter().close();
    assertThat(parent.inputReader().lines()).isEqualTo(List.of("0"));
  }

  private void startParent(String script) throws IOException {
    parent = new ProcessBuilder("sh", "-c", script).start();
    assertThat(parent.inputReader().readLine()).isEqualTo("started");
  }

  private void closeDescriptors() {
    pipes.listDescriptors().forEach(Libc::closeDescriptor);
  }
}

package io.tenure.core.manager.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.SecurityStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SecurityWarningsTest {
  private static final SecurityStatus OLD =
      SecurityStatus.newBuilder().setAccessFileHash("01").build();
  private static final SecurityStatus NEW =
      SecurityStatus.newBuilder().setAccessFileHash("02").build();

  @Test
  void namesTheServersOfEachDifferingAccessFile() {
    SecurityWarnings warnings = new SecurityWarnings(Map.of("a", NEW, "b", OLD, "c", NEW));
    assertThat(warnings.listProblems())
        .map(Problem::reason)
        .singleElement()
        .asString()
        .endsWith("hash 01 on b; hash 02 on a, c");
    assertThat(warnings.listWarnings("02")).singleElement().asString().endsWith(": hash 01 on b");
  }

  @Test
  void comparesGatewaysThatStillReport() {
    ManagerStatus.Builder status = ManagerStatus.newBuilder();
    status.addGatewaysBuilder().getReportBuilder().setAddress("running:1").setSecurity(OLD);
    status
        .addGatewaysBuilder()
        .setAgeMillis(60_000)
        .getReportBuilder()
        .setAddress("stopped:1")
        .setSecurity(OLD);
    assertThat(SecurityWarnings.fromStatus(status.build()).listWarnings("02"))
        .singleElement()
        .asString()
        .endsWith(": hash 01 on gateway running:1");
  }

  @Test
  void acceptsEqualAccessFiles() {
    assertThat(new SecurityWarnings(Map.of("a", NEW, "b", NEW)).listProblems()).isEmpty();
  }
}

package io.tenure.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.embedded.TenureExtension;
import io.tenure.testing.JavaProcesses;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Vector;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import site.ycsb.ByteIterator;
import site.ycsb.Client;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class TenureBindingTest {
  @RegisterExtension static final TenureExtension TENURE = new TenureExtension();

  @Test
  void ycsbClientLoadsRunsAndVerifiesRecords() throws Exception {
    assertThat(runYcsb("-load")).containsExactly("[INSERT], Return=OK, 500");
    assertThat(TENURE.getClient().scan("usertable/").stream()).hasSize(500);

    assertThat(
            runYcsb(
                "-t -p operationcount=1000 -p readproportion=0.4 -p updateproportion=0.2 -p"
                    + " scanproportion=0.1 -p insertproportion=0.1 -p readmodifywriteproportion=0.2"
                    + " -p maxscanlength=20 -p requestdistribution=zipfian"))
        .map(line -> line.substring(0, line.lastIndexOf(',')))
        .containsExactlyInAnyOrder(
            "[READ], Return=OK",
            "[VERIFY], Return=OK",
            "[UPDATE], Return=OK",
            "[SCAN], Return=OK",
            "[INSERT], Return=OK");
  }

  @Test
  @SuppressWarnings("JdkObsolete") // YCSB takes a Vector.
  void keepsConcurrentFieldUpdatesAndScansFromTheStartKey() throws Exception {
    TenureBinding binding = new TenureBinding();
    binding.getProperties().setProperty("tenure.endpoints", TENURE.getCluster().getEndpoints());
    binding.init();
    for (String key : List.of("a", "b", "c", "d", "e")) {
      binding.insert("table", key, Map.of("key", new StringByteIterator(key)));
    }
    IntStream.range(0, 8)
        .parallel()
        .forEach(
            i ->
                binding.update("table", "b", Map.of("field" + i, new StringByteIterator("value"))));
    assertThat(binding.delete("table", "c")).isEqualTo(Status.OK);
    assertThat(binding.read("table", "c", null, new HashMap<>())).isEqualTo(Status.NOT_FOUND);

    Vector<HashMap<String, ByteIterator>> rows = new Vector<>();
    binding.scan("table", "b", 2, null, rows);
    binding.cleanup();
    assertThat(rows).map(row -> row.get("key").toString()).containsExactly("b", "d");
    assertThat(rows.get(0)).hasSize(9);
  }

  /** Returns the report's lines that count statuses. */
  private static List<String> runYcsb(String arguments) throws Exception {
    ProcessBuilder builder =
        JavaProcesses.createBuilder(
            Client.class,
            "-db %s -threads 8 -p tenure.endpoints=%s -p workload=site.ycsb.workloads.CoreWorkload -p recordcount=500 -p dataintegrity=true %s"
                .formatted(
                    TenureBinding.class.getName(), TENURE.getCluster().getEndpoints(), arguments)
                .split(" "));
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).doesNotContain("Exception");
    return output.lines().filter(line -> line.contains("Return=")).toList();
  }
}

package io.tenure.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void factoryOffersReferenceRateAndData() throws IOException {
    Workload factory = WorkloadParser.loadWorkload("factory");
    factory.scale = 1;
    factory.dataScale = 1;
    factory.validate();
    KeyspaceSpec spec = factory.keyspaces.getFirst();
    KeyGenerator keys = new KeyGenerator("bench/", spec);
    ValueGenerator values = new ValueGenerator(spec.values, random);
    List<String> sample = IntStream.range(0, 200_000).mapToObj(keys::createKey).toList();
    IntSummaryStatistics keySizes = sample.stream().mapToInt(String::length).summaryStatistics();
    IntSummaryStatistics valueSizes =
        sample.stream()
            .mapToInt(key -> values.createValue(key, 1, 0, random).length)
            .summaryStatistics();

    assertThat(
            spec.rate
                + 6 * factory.jobs.rate
                + 3.0 * factory.leases.workers / factory.leases.period.toSeconds())
        .isEqualTo(350_000);
    assertThat(new HashSet<>(sample).size()).isEqualTo(sample.size());
    assertThat(List.of(keySizes.getMin(), keySizes.getMax(), valueSizes.getMax()))
        .containsExactly(24, 48, 16_384);
    assertThat(valueSizes.getAverage()).isCloseTo(512, withinPercentage(1));
    assertThat(spec.keys * (keySizes.getAverage() + valueSizes.getAverage()))
        .isCloseTo(500e9, withinPercentage(1));
  }

  @ParameterizedTest
  @CsvSource({"JSON, 2", "RANDOM, 1"})
  void valuesCompressByDocumentedRatio(ValueSpec.Content content, double expectedRatio) {
    ValueSpec spec = new ValueSpec();
    spec.content = content;
    ValueGenerator values = new ValueGenerator(spec, random);
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    for (int i = 0; i < 64; i++) {
      block.writeBytes(values.createValue("key", i, 0, random));
    }
    byte[] compressed = LZ4Factory.safeInstance().fastCompressor().compress(block.toByteArray());
    assertThat((double) block.size() / compressed.length)
        .isCloseTo(expectedRatio, withinPercentage(7));
  }

  @Test
  void valueDescribesItsKeyWriteAndAge() {
    byte[] value =
        new ValueGenerator(new ValueSpec(), random).createValue("a", 42, 5_000_000_000L, random);
    assertThat(ValueFormat.isIntact("a", value)).isTrue();
    assertThat(ValueFormat.isIntact("b", value)).isFalse();
    assertThat(ValueFormat.getWriteId(value)).isEqualTo(42);
    assertThat(ValueFormat.getAgeNanos(value, 5_030_000_000L))
        .isCloseTo(30_000_000, withinPercentage(1));
  }

  @Test
  void samplesZipfOverBillionKeys() {
    long hottestCount =
        IntStream.generate(KeyGenerator.createRankSampler(1_000_000_000, 0.99, random))
            .limit(1_000_000)
            .filter(rank -> rank == 0)
            .count();
    double harmonicNumber = (Math.pow(1e9, 0.01) - 1) / 0.01 + 0.577;
    assertThat(hottestCount / 1e6).isCloseTo(1 / harmonicNumber, withinPercentage(2));
  }

  @Test
  void acceptsByteOrderMarkCrlfAndUpperCaseValues() throws IOException {
    Workload workload =
        parseAndValidate(
            "\uFEFFduration: 120S\r\nkeyspaces:\r\n  - values: {size: 1kib, content: RANDOM}\r\n");
    assertThat(workload.duration).hasMinutes(2);
    assertThat(workload.keyspaces.getFirst().values.size).isEqualTo(1024);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          keyspaces: [{mix: {gets: 1}}]              | unknown key keyspaces[0].mix.gets; expected one of [compare_and_set, delete, get, put]
          worker_count: 3                            | unknown key worker_count
          keyspaces: [{values: {size: 2MiB}}]        | keyspaces[0].values.size is 2097152; the limit is 16 to 1048576
          keyspaces: [{values: {content: xml}}]      | keyspaces[0].values.content is 'xml'; expected one of [json, random]
          keyspaces: [{rate: fast}]                  | keyspaces[0].rate is 'fast'; expected a number
          keyspaces: [{rate: 1}]                     | keyspaces[0].mix and one of rate and in_flight
          keyspaces: {name: a}                       | keyspaces must be a list
          keyspaces: [{}, {}]                        | keyspaces[1].name 'key' is a duplicate
          jobs: {rate: 1, in_flight: 1}              | jobs.rate and jobs.in_flight are both set
          jobs: {rate: 1, keyspace: order}           | jobs.keyspace is 'order'
          jobs: {rate: 1, contended_fraction: 5}     | jobs.contended_fraction is 5; the limit is 0 to 1
          leases: {workers: 1, period: 10}           | leases.period: duration '10'
          {clients: 1, clients: 2}                   | Duplicate field 'clients'
          leases: null                               | leases has no value
          {}                                         | the workload has no operations
          """)
  void errorNamesKey(String yaml, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseAndValidate(yaml))
        .withMessageContaining(expectedMessage);
  }

  private static Workload parseAndValidate(String yaml) throws IOException {
    Workload workload = WorkloadParser.parseWorkload("test", yaml.getBytes(StandardCharsets.UTF_8));
    workload.validate();
    return workload;
  }
}

package io.tenure.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublishedHostTest {
  @ParameterizedTest
  @ValueSource(strings = {"fd00::7", "[fd00::7]"})
  void bracketsAnIpv6AddressInUrlsButNotInCertificates(String text) {
    PublishedHost host = new PublishedHost(text, List.of());

    assertThat(host.getHttpEndpoint(ClusterLayout.DEFAULT)).hasToString("[fd00::7]:7900");
    assertThat(host.listCertificateHosts(ClusterLayout.DEFAULT)).containsExactly("fd00::7");
  }
}

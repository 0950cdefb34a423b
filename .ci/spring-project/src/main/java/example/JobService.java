package example;

import io.micrometer.core.instrument.MeterRegistry;
import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.metrics.TenureClientMetrics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.SpringBootVersion;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.reactive.function.client.WebClient;

/** A WebFlux service on Spring Boot's own Netty. It calls itself, stops, and checks its threads. */
@SpringBootApplication
public class JobService {
  public static void main(String[] arguments) throws InterruptedException {
    try (ConfigurableApplicationContext context =
        SpringApplication.run(JobService.class, arguments)) {
      context.getBean(TenureClient.class).put("{spring}/queue/1", "job");
      String port = context.getEnvironment().getProperty("local.server.port");
      String result =
          WebClient.create("http://127.0.0.1:" + port)
              .post()
              .uri("/jobs")
              .retrieve()
              .bodyToMono(String.class)
              .block();
      if (!"job".equals(result)) {
        throw new IllegalStateException("the response is " + result + "; expected job");
      }
      MeterRegistry registry = context.getBean(MeterRegistry.class);
      long claimCount =
          registry.get("tenure.client.calls").tag("operation", "claim").timer().count();
      if (claimCount != 1) {
        throw new IllegalStateException("the metrics have " + claimCount + " claims; expected 1");
      }
    }
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("tenure-")) {
        thread.join(5_000);
        if (thread.isAlive()) {
          throw new IllegalStateException(thread + " has outlived the application context");
        }
      }
    }
    System.out.println("finished a job in Spring Boot " + SpringBootVersion.getVersion());
  }

  /** Spring calls its {@code close} at shutdown. */
  @Bean
  TenureClient tenureClient(
      @Value("${tenure.endpoints}") String endpoints,
      @Value("${tenure.ca.file}") String caFile,
      @Value("${tenure.certificate.file}") String certificateFile) {
    return TenureClient.create(
        ClientOptions.endpoints(endpoints)
            .credentials(Credentials.certificate(Path.of(caFile), Path.of(certificateFile))));
  }

  @Bean
  TenureClientMetrics tenureMetrics(TenureClient client) {
    return new TenureClientMetrics(client);
  }

  @RestController
  static class JobController {
    private final TenureClient client;

    JobController(TenureClient client) {
      this.client = client;
    }

    @PostMapping("/jobs")
    CompletableFuture<String> finishJob() {
      return client
          .claimNextAsync("{spring}/queue/", LockOptions.ttl(Duration.ofSeconds(10)))
          .thenApply(claim -> claim.orElseThrow())
          .thenCompose(
              job ->
                  client
                      .transaction()
                      .delete(job.entry().key())
                      .release(job.lock())
                      .commitAsync()
                      .thenApply(version -> job.entry().valueAsString()));
    }
  }
}

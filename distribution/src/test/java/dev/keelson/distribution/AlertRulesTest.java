package dev.keelson.distribution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.testservices.KubernetesServer;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
  @Test
  void eachRuleFiresOnlyForItsFault() throws Exception {
    Process promtool =
        new ProcessBuilder(
                KubernetesServer.findProgram("promtool"),
                "test",
                "rules",
                "src/test/resources/alerts-test.yaml")
            .redirectErrorStream(true)
            .start();

    String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);

    assertThat(promtool.waitFor()).as(output).isZero();
  }
}

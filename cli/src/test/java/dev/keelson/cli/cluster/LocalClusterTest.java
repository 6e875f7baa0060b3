package dev.keelson.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LocalClusterTest {
  private static final String OPTION = "membership.suspect-timeout-millis";

  @Test
  void lengthensSuspectTimeoutOnlyWhenManyWorkersShareEachCore() {
    ClusterSettings settings = ClusterSettings.create(3, 600);

    assertThat(LocalCluster.createMasterOptions(settings, 100)).isEmpty();
    assertThat(LocalCluster.createMasterOptions(settings, 32)).containsEntry(OPTION, "9375");
    assertThat(LocalCluster.createMasterOptions(settings, 1)).containsEntry(OPTION, "17500");
    assertThat(LocalCluster.createMasterOptions(settings.withOptions(Map.of(OPTION, "2000")), 32))
        .containsEntry(OPTION, "2000");
  }
}

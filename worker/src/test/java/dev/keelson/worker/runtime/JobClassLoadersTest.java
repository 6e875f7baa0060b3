package dev.keelson.worker.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.execution.migration.DeploymentCheck;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.storage.ObjectStores;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JobClassLoadersTest {
  @Test
  void skipsUpgradeMarkerAmongJarUris(@TempDir Path directory) {
    JobClassLoaders loaders = new JobClassLoaders(new ObjectStores(Map.of()));
    JobSettings settings =
        JobSettings.newBuilder().addJarUris(DeploymentCheck.UPGRADE_MARKER_URI).build();
    JobSettings settingsWithJar =
        settings.toBuilder()
            .addJarUris(directory.resolve("missing.jar").toUri().toString())
            .build();

    assertThat(loaders.getClassLoader("marked", settings))
        .isSameAs(JobClassLoaders.class.getClassLoader());
    assertThatThrownBy(() -> loaders.getClassLoader("marked-with-jar", settingsWithJar))
        .hasMessageContaining("missing.jar does not exist");
  }
}

package dev.keelson.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostLimitsTest {
  @Test
  void namesOnlyLimitThatIsTooLow(@TempDir Path directory) throws IOException {
    String file = Files.writeString(directory.resolve("pid_max"), "4096\n").toString();

    HostLimits.checkLimit("kernel.pid_max", file, "(\\d+)", 4096);
    HostLimits.checkLimit("kernel.pid_max", file + ".missing", "(\\d+)", 4097);
    assertThatThrownBy(() -> HostLimits.checkLimit("kernel.pid_max", file, "(\\d+)", 4097))
        .hasMessage("On this host kernel.pid_max is 4096; the cluster needs at least 4097");
  }
}

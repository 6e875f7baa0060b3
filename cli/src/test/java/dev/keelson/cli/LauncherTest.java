package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherTest {
  @ParameterizedTest
  @ValueSource(strings = {"LANG", "LC_TIME"})
  void decodesArgumentsAsUtf8IfLocaleIsNotInstalled(String variableName) throws Exception {
    ProcessBuilder launcher =
        new ProcessBuilder("bash", "../distribution/src/main/files/bin/keelson")
            .redirectErrorStream(true);
    launcher.environment().keySet().removeIf(name -> name.startsWith("LC_"));
    launcher.environment().put("LANG", "C.UTF-8");
    launcher.environment().put(variableName, "xx_XX.UTF-8");
    launcher.environment().put("JAVA_HOME", System.getProperty("java.home"));
    // The JVM prints its settings before it looks for the jars, which the source directory lacks.
    launcher.environment().put("JDK_JAVA_OPTIONS", "-XshowSettings:properties");

    assertThat(new String(launcher.start().getInputStream().readAllBytes(), UTF_8))
        .contains("sun.jnu.encoding = UTF-8");
  }
}

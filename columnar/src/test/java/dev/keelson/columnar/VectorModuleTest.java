package dev.keelson.columnar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Uses new JVMs, because the JVM of the tests starts with the module. */
class VectorModuleTest {
  @Test
  void loadsModuleInRunningJvm() throws IOException {
    assertThat(runJvm(VectorModule.JVM_OPTION)).isEqualTo("[1, 9]");
  }

  @Test
  void reportsThatModuleIsUnavailableWithoutOption() throws IOException {
    assertThat(runJvm("-Xshare:auto")).isEqualTo("unavailable");
  }

  private static String runJvm(String option) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process process =
        new ProcessBuilder(java, option, "-cp", classPath, RangePrinter.class.getName()).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  static final class RangePrinter {
    private RangePrinter() {}

    public static void main(String[] arguments) {
      if (!VectorModule.tryLoadModule()) {
        System.out.print("unavailable");
        return;
      }
      long[] range = new long[2];
      VectorBitPacking.findRange(new long[] {3, 1, 4, 1, 5, 9, 2, 6}, 0, 8, range);
      System.out.print(Arrays.toString(range));
    }
  }
}

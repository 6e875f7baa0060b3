package dev.keelson.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class NativeCodecsTest {
  @Test
  @Timeout(60)
  void compressesWithoutAWritableTemporaryDirectory(@TempDir Path directory) throws Exception {
    Path unusableDirectory = Files.createFile(directory.resolve("file")).resolve("temporary");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + unusableDirectory,
                "-cp",
                System.getProperty("java.class.path"),
                CodecUser.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  static final class CodecUser {
    private CodecUser() {}

    public static void main(String[] arguments) throws ReflectiveOperationException {
      NativeCodecs.avoidFullDisk();
      NativeCodecs.startLoading();
      assertThat(Zstd.decompress(Zstd.compress(new byte[100]), 100)).hasSize(100);
      assertThat(
              (byte[])
                  Class.forName("org.xerial.snappy.Snappy")
                      .getMethod("compress", String.class)
                      .invoke(null, "text"))
          .isNotEmpty();
    }
  }
}

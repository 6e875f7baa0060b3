package dev.keelson.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MountTableTest {
  @TempDir Path directory;

  /** Symbolic links stand for the bind mounts, which only a privileged process can create. */
  @ParameterizedTest
  @CsvSource({
    "data/a, data/a",
    "bind mount, data",
    "bind mount/a/b, data/a/b",
    "second/a, data/a",
    "bind mount/hidden/a, bind mount/hidden/a",
    "export/a, export/a"
  })
  void resolvesAPathThroughTheWidestMount(String path, String expectedPath) throws IOException {
    Path data = Files.createDirectory(directory.resolve("data"));
    Files.createSymbolicLink(directory.resolve("bind mount"), data);
    Files.createSymbolicLink(directory.resolve("second"), data);
    Files.createDirectory(directory.resolve("export"));
    MountTable mounts =
        MountTable.parseTable(
            """
            2 1 8:1 /data %1$s/bind\\040mount rw - ext4 /dev/sda1 rw
            1 0 8:1 / %1$s rw - ext4 /dev/sda1 rw
            3 1 8:1 /data %1$s/second rw - ext4 /dev/sda1 rw
            4 1 0:9 / %1$s/data/hidden rw - tmpfs tmpfs rw
            5 1 8:1 / %1$s/export rw - nfs4 server:/export rw
            """
                .formatted(directory));

    assertThat(mounts.resolveBindMount(directory.resolve(path)))
        .isEqualTo(directory.resolve(expectedPath));
  }
}

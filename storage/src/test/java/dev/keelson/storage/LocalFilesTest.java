package dev.keelson.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocalFilesTest {
  @TempDir private Path directory;

  @Test
  void findsFileDespiteCachedNegativeLookup() throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "content");
    AtomicBoolean isCached = new AtomicBoolean(true);
    LocalFiles.PathLookup<String> lookup =
        path -> {
          if (isCached.getAndSet(false)) {
            throw new NoSuchFileException(path.toString());
          }
          return Files.readString(path);
        };

    assertThat(LocalFiles.lookUpUncached(file, lookup)).isEqualTo("content");
  }

  @Test
  void reportsRequestedPathIfItsParentIsMissing() {
    Path file = directory.resolve("missing/file");

    assertThatThrownBy(() -> LocalFiles.readAttributes(file))
        .isInstanceOf(NoSuchFileException.class)
        .hasMessage(file.toString());
  }
}

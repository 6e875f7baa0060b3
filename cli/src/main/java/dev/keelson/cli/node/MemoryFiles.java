package dev.keelson.cli.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Creates files that need no disk and last until the process exits. Only Linux has them. */
final class MemoryFiles {
  private static final int MFD_CLOEXEC = 1;

  private MemoryFiles() {}

  /** Returns a new file with the content of the class path resource {@code name}. */
  static Path copyResource(String name) throws IOException {
    try (InputStream input = MemoryFiles.class.getResourceAsStream(name)) {
      if (input == null) {
        throw new NoSuchFileException(name);
      }
      Path file = Path.of("/proc/self/fd/" + createDescriptor(name));
      try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.WRITE)) {
        input.transferTo(output);
      }
      return file;
    }
  }

  private static int createDescriptor(String name) throws IOException {
    int descriptor;
    try (Arena arena = Arena.ofConfined()) {
      Linker linker = Linker.nativeLinker();
      descriptor =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("memfd_create"),
                      FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT))
                  .invokeExact(arena.allocateFrom(name), MFD_CLOEXEC);
    } catch (Throwable e) {
      throw new IOException("Cannot call memfd_create: " + e, e);
    }
    if (descriptor < 0) {
      throw new IOException("memfd_create failed for " + name);
    }
    return descriptor;
  }
}

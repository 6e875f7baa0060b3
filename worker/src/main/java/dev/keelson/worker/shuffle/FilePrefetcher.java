package dev.keelson.worker.shuffle;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Starts asynchronous reads of exact file ranges into the page cache. A read that finds its pages
 * there triggers none of the kernel's own read-ahead, which may be megabytes for a range of
 * kilobytes. Without {@code posix_fadvise}, it does nothing.
 */
final class FilePrefetcher {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_WILLNEED = 3;

  private static final @Nullable MethodHandle OPEN =
      findFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final @Nullable MethodHandle FADVISE =
      findFunction(
          "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final @Nullable MethodHandle CLOSE =
      findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private FilePrefetcher() {}

  private static @Nullable MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, descriptor, options))
        .orElse(null);
  }

  /** Ignores a file that cannot be opened. The later read reports that. */
  static void prefetchRange(Path path, long position, long length) {
    if (OPEN == null || FADVISE == null || CLOSE == null) {
      return;
    }
    // A FileChannel does not reveal its descriptor.
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
      if (descriptor >= 0) {
        FADVISE.invokeExact(descriptor, position, length, POSIX_FADV_WILLNEED);
        CLOSE.invokeExact(descriptor);
      }
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("A native call threw a checked exception", e);
    }
  }
}

package dev.keelson.execution.stream.state;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Starts asynchronous reads into the operating system's page cache, so that one thread keeps many
 * disk requests in flight. Without {@code madvise}, it does nothing.
 */
final class PageCache {
  private static final int MADV_WILLNEED = 3;

  private static final @Nullable MethodHandle MADVISE =
      findFunction(
          "madvise",
          FunctionDescriptor.ofVoid(
              ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));
  private static final @Nullable MethodHandle GET_PAGE_SIZE =
      findFunction("getpagesize", FunctionDescriptor.of(ValueLayout.JAVA_INT));

  private PageCache() {}

  private static @Nullable MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, descriptor))
        .orElse(null);
  }

  /** Starts to read the bytes {@code [start, end)} of the file behind {@code mapping}. */
  static void prefetchRange(MemorySegment mapping, long start, long end) {
    if (MADVISE == null || GET_PAGE_SIZE == null) {
      return;
    }
    try {
      long alignedStart = start & -(int) GET_PAGE_SIZE.invokeExact();
      MADVISE.invokeExact(mapping.address() + alignedStart, end - alignedStart, MADV_WILLNEED);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("madvise threw a checked exception", e);
    }
  }
}

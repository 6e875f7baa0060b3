package dev.keelson.execution.window;

import dev.keelson.columnar.Column;

/** One call over one {@link WindowRows}. It receives every chunk, in order. */
interface WindowFunction extends AutoCloseable {
  Column computeChunk(Chunk chunk);

  @Override
  default void close() {}
}

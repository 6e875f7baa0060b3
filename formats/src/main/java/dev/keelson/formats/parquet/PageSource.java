package dev.keelson.formats.parquet;

import dev.keelson.formats.parquet.encoding.PageInput;
import org.apache.parquet.format.PageHeader;

/**
 * The decompressed pages of one column chunk, in order. Each header is followed by one call of
 * {@link #readBody} or {@link #skipBody}. A caller modifies neither headers nor bodies.
 */
interface PageSource extends AutoCloseable {
  /** Only a data page of version 2 has {@code levels} apart from its {@code content}. */
  record PageBody(PageInput levels, PageInput content) {}

  /** Issues the first storage request. */
  void prefetchBytes();

  PageHeader readHeader();

  /** Returns a body that is valid until the next call of any method. */
  PageBody readBody(PageHeader header);

  void skipBody(PageHeader header);

  /** Frees the buffer of the last body, which is otherwise reused for the next one. */
  void releaseBody();

  long getRetainedBytes();

  @Override
  void close();
}

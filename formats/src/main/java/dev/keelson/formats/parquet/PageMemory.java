package dev.keelson.formats.parquet;

/** Accounts for the pages that the readers of one row group hold. */
interface PageMemory {
  /**
   * Reserves {@code retainedBytes}, and {@code newPageBytes} for a page that is about to be
   * allocated. It may wait for memory, and throws if the page cannot fit.
   */
  void reservePages(long retainedBytes, int newPageBytes);
}

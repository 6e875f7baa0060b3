package dev.keelson.worker.batch;

import dev.keelson.worker.shuffle.ShuffleFetcher;

/** A worker's clock and fetch traffic at one moment, or their change over an interval. */
record FetchCounters(long nanos, long requestCount, long byteCount) {
  static final FetchCounters ZERO = new FetchCounters(0, 0, 0);

  static FetchCounters readCounters(ShuffleFetcher fetcher) {
    return new FetchCounters(
        System.nanoTime(), fetcher.getRequestCount(), fetcher.getFetchedBytes());
  }

  FetchCounters subtractCounters(FetchCounters start) {
    return new FetchCounters(
        nanos - start.nanos, requestCount - start.requestCount, byteCount - start.byteCount);
  }
}

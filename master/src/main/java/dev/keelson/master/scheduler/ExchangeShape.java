package dev.keelson.master.scheduler;

/**
 * The size of an all-to-all exchange, and the time that it takes directly or through proxies. See
 * journal/two-level-exchange.md.
 *
 * @param blockCount the product of its maps and partitions
 */
record ExchangeShape(int sourceCount, int readerCount, long byteCount, long blockCount) {
  /** The memory in which a proxy records the size of one block. */
  private static final long BLOCK_INDEX_BYTES = 16;

  int getSourcesPerProxy() {
    return (int) Math.min(sourceCount, Math.round(Math.sqrt((sourceCount + readerCount) / 2.0)));
  }

  /** Returns the memory that each source needs as a proxy. */
  long getProxyBytes() {
    return (byteCount + blockCount * BLOCK_INDEX_BYTES) / sourceCount;
  }

  boolean isFasterThroughProxies(NetworkCosts costs) {
    return estimateProxiedSeconds(costs) < estimateDirectSeconds(costs);
  }

  double estimateSeconds(NetworkCosts costs) {
    return Math.min(estimateDirectSeconds(costs), estimateProxiedSeconds(costs));
  }

  private double estimateDirectSeconds(NetworkCosts costs) {
    return (sourceCount + readerCount) / 2.0 * costs.getRequestSeconds()
        + estimateByteSeconds(costs);
  }

  private double estimateProxiedSeconds(NetworkCosts costs) {
    double requestCount =
        (sourceCount + readerCount) / 2.0 / getSourcesPerProxy()
            + getSourcesPerProxy()
            + NetworkCosts.ROUND_TRIP_REQUESTS;
    return requestCount * costs.getRequestSeconds()
        + estimateByteSeconds(costs)
        + getProxyBytes() * costs.getByteSeconds();
  }

  private double estimateByteSeconds(NetworkCosts costs) {
    return byteCount * (0.5 / sourceCount + 0.5 / readerCount) * costs.getByteSeconds();
  }
}

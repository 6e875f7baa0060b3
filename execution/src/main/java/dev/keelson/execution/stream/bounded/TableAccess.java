package dev.keelson.execution.stream.bounded;

import dev.keelson.execution.LeafReader;
import dev.keelson.spi.ConnectorContext;

/**
 * Reads the versions of the bounded tables that a stream task joins with, and gives access to the
 * tables themselves.
 */
public interface TableAccess extends LeafReader {
  /** Returns a context that names the job. */
  ConnectorContext getConnectors();
}

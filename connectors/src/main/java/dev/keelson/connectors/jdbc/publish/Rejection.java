package dev.keelson.connectors.jdbc.publish;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;

/**
 * One {@code row} that {@code table} has rejected when it was applied alone.
 *
 * @param index increases in the order of the commit's rows
 */
record Rejection(long index, CommitRows table, RowBatch row, KeelsonException error) {}

package dev.keelson.planner.sql;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.plan.Expression;
import java.util.List;

/**
 * All versions of the rows of a table.
 *
 * @param node emits the table's columns and then {@code Changelog.COLUMNS}
 * @param time the time from which a version is in force, over the columns of {@code node}
 */
public record VersionedRows(
    String tableName,
    LogicalNode node,
    boolean isUnbounded,
    List<Integer> keyColumns,
    List<String> keyNames,
    Expression time) {}

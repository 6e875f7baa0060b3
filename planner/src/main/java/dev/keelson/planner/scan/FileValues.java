package dev.keelson.planner.scan;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** The partition and metadata values of the files of one scan, as a relation with its columns. */
final class FileValues {
  /** The rows are part of the plan. */
  private static final int MAX_ROW_COUNT = 10_000;

  private final FileSelection files;
  private final String uri;
  private final LogicalNode node;
  private final BitSet constantColumns;
  private final BitSet usedColumns = new BitSet();

  private FileValues(FileSelection files, String uri, LogicalNode scan, BitSet constantColumns) {
    this.files = files;
    this.uri = uri;
    this.node = Nodes.createValues(scan.getTypes(), List.of());
    this.constantColumns = constantColumns;
  }

  /** Returns nothing unless {@code files}, the selection of {@code scan} itself, has a delivery. */
  static Optional<FileValues> findValues(FileSelection files, LogicalNode scan) {
    BitSet constantColumns = files.findConstantColumns();
    return files
        .searchFiles(_ -> true)
        .map(delivery -> new FileValues(files, delivery.uri(), scan, constantColumns));
  }

  String getUri() {
    return uri;
  }

  /** Returns the relation, which has no rows before {@link #fillRows}. */
  LogicalNode getNode() {
    return node;
  }

  BitSet getConstantColumns() {
    return (BitSet) constantColumns.clone();
  }

  /** Records that {@code conditions} read the relation, whose columns are their first ones. */
  void recordUse(List<Expression> conditions) {
    usedColumns.or(Expressions.findColumns(conditions).get(0, node.getColumnCount()));
  }

  /**
   * Adds one row per distinct value of the used columns; the other columns are NULL. Returns false
   * if a file lacks such a value, or if there are more than {@link #MAX_ROW_COUNT} rows.
   */
  boolean fillRows() {
    Set<List<Literal>> rows = new LinkedHashSet<>();
    AtomicBoolean isIncomplete = new AtomicBoolean();
    var _ =
        files.searchFiles(
            values -> {
              List<Literal> row = new ArrayList<>();
              for (int index = 0; index < values.size(); index++) {
                row.add(
                    usedColumns.get(index)
                        ? values.get(index).getLiteral()
                        : Literal.getDefaultInstance());
              }
              rows.add(row);
              isIncomplete.set(
                  rows.size() > MAX_ROW_COUNT
                      || usedColumns.stream().anyMatch(index -> !values.get(index).hasLiteral()));
              return isIncomplete.get();
            });
    node.replaceWith(Nodes.createValues(node.getTypes(), List.copyOf(rows)));
    return !isIncomplete.get();
  }
}

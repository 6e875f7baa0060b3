package dev.keelson.planner.scan;

import com.google.common.primitives.Ints;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.state.StateDescriber;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.ScanSplit;
import dev.keelson.protocol.plan.TableCopy;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.planner.PinnedSplit;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Pins the input of a job. */
public final class SplitListing {
  private SplitListing() {}

  /** Returns, for each scan of a bounded table, the splits that may pass the filter above it. */
  public static Map<LogicalNode, List<PinnedSplit>> listSplits(
      LogicalPlan plan, TableScans scans, ScriptRequest request) {

    LogicalPlan.Consumers consumers = plan.findConsumers();
    Map<LogicalNode, List<PinnedSplit>> splits = new HashMap<>();
    for (LogicalNode node : plan.listNodes()) {
      if (!(scans.getSource(node) instanceof TableSource.Bounded source)) {
        continue;
      }
      if (scans.findParsedSource(source).orElse(null) instanceof TableSource.Bounded parsed) {
        splits.put(node, listParsedSplits(parsed, plan, scans, consumers));
        continue;
      }
      ScanNode scan = node.getOperator().getScan();
      List<Expression> conditions =
          listConditions(node, consumers).stream()
              .filter(
                  conjunct ->
                      request.findKeptColumns(scan.getTable().getName()).isEmpty()
                          || request
                              .resume()
                              .orElseThrow()
                              .conditionsByTable()
                              .getOrDefault(scan.getTable().getName(), Set.of())
                              .contains(StateDescriber.nameColumns(conjunct, scan.getTable())))
              .toList();
      if (!scans.readsUnboundedTable()) {
        source.allowParts();
      }
      splits.put(
          node,
          source.listSplits(Ints.toArray(scan.getColumnsList()), conditions).stream()
              .map(SplitListing::pinSplit)
              .toList());
    }
    return splits;
  }

  /**
   * Returns conjuncts over the columns of the table that the rows of the scan {@code node} must
   * satisfy.
   */
  public static List<Expression> listConditions(LogicalNode node, LogicalPlan.Consumers consumers) {
    ScanNode scan = node.getOperator().getScan();
    LogicalNode consumer = consumers.getEdges(node).getFirst().consumer();
    return Nodes.listConjuncts(consumer.getOperator().getProject()).stream()
        .filter(conjunct -> !consumers.isShared(node) && Expressions.isDeterministic(conjunct))
        .map(conjunct -> Expressions.remapColumns(conjunct, scan::getColumns))
        .toList();
  }

  /**
   * Returns one copy of each table that needs one, with the columns of all its scans in {@code
   * nodes}. A stream job copies all columns, because an edited script may resume with its copy.
   */
  public static List<TableCopy> listTableCopies(
      Collection<LogicalNode> nodes, TableScans scans, boolean isStream) {
    Map<TableCopy, List<ScanNode>> scansByCopy = new HashMap<>();
    for (LogicalNode node : nodes) {
      if (scans.getSource(node) instanceof TableSource.Copied source && source.needsCopy()) {
        scansByCopy
            .computeIfAbsent(source.describeCopy(), _ -> new ArrayList<>())
            .add(node.getOperator().getScan());
      }
    }
    return scansByCopy.entrySet().stream()
        .map(entry -> createCopy(entry.getKey(), entry.getValue(), isStream))
        .toList();
  }

  /** Returns the warnings of the tables that {@code scanNodes} read. */
  public static List<String> listWarnings(Collection<LogicalNode> scanNodes, TableScans scans) {
    return scanNodes.stream()
        .flatMap(
            node ->
                scans.getSource(node) instanceof TableSource.Bounded source
                    ? source.listWarnings().stream()
                    : Stream.empty())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the splits of {@code source} that any of its scans may read, each once. */
  private static List<PinnedSplit> listParsedSplits(
      TableSource.Bounded source,
      LogicalPlan plan,
      TableScans scans,
      LogicalPlan.Consumers consumers) {
    List<Expression> conditions =
        plan.listNodes().stream()
            .filter(node -> source.equals(scans.getSource(node)))
            .map(node -> Expressions.combineConjuncts(listConditions(node, consumers)))
            .distinct()
            .toList();
    source.allowParts();
    return conditions.isEmpty()
        ? List.of()
        : source
            .listSplits(
                new int[0], Expressions.splitConjuncts(Expressions.combineDisjuncts(conditions)))
            .stream()
            .map(SplitListing::pinSplit)
            .toList();
  }

  private static TableCopy createCopy(
      TableCopy description, List<ScanNode> scans, boolean isStream) {
    TableDefinition table = scans.getFirst().getTable();
    TableCopy.Builder copy = description.toBuilder().setTable(table);
    IntStream.range(0, table.getColumnsCount())
        .filter(
            column ->
                isStream || scans.stream().anyMatch(scan -> scan.getColumnsList().contains(column)))
        .forEach(copy::addColumns);
    return copy.build();
  }

  private static PinnedSplit pinSplit(Split split) {
    return PinnedSplit.newBuilder()
        .setSplit(
            ScanSplit.newBuilder().setDescription(split.description()).setSplit(split.descriptor()))
        .setRowCount(split.rowCount())
        .setByteCount(split.byteCount())
        .setPartCount(split.partCount())
        .setPartRowCount(split.partRowCount())
        .build();
  }
}

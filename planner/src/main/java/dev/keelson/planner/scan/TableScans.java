package dev.keelson.planner.scan;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.spi.TableSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The source of each scan node that a script has created. */
public final class TableScans {
  private final Map<LogicalNode, TableSource> sourcesByScan = new HashMap<>();

  private final Map<TableSource, TableSource.Bounded> parsedSourcesByReport = new HashMap<>();

  /** Adds a scan of {@code report}, which has the malformed records of {@code parsedSource}. */
  public void addMalformedRecordScan(
      LogicalNode scan, TableSource report, TableSource.Bounded parsedSource) {
    addScan(scan, report);
    parsedSourcesByReport.put(report, parsedSource);
  }

  Optional<TableSource.Bounded> findParsedSource(TableSource report) {
    return Optional.ofNullable(parsedSourcesByReport.get(report));
  }

  public void addScan(LogicalNode scan, TableSource source) {
    sourcesByScan.put(scan, source);
  }

  /** Returns the source of {@code node}, or null if it is no scan. */
  public @Nullable TableSource getSource(LogicalNode node) {
    return sourcesByScan.get(node);
  }

  /** Returns the source of each scan in {@code plan}. */
  public List<TableSource> listSources(LogicalPlan plan) {
    return plan.listNodes().stream().map(sourcesByScan::get).filter(Objects::nonNull).toList();
  }

  /** Returns whether any query so far, even that of an unused view, reads an unbounded table. */
  public boolean readsUnboundedTable() {
    return sourcesByScan.values().stream().anyMatch(TableSource.Unbounded.class::isInstance);
  }

  public boolean readsUnboundedTable(LogicalPlan plan) {
    return listSources(plan).stream().anyMatch(TableSource.Unbounded.class::isInstance);
  }

  /** Returns another scan of the source of {@code scan}. */
  public LogicalNode copyScan(LogicalNode scan) {
    LogicalNode copy = scan.copyNode();
    addScan(copy, Objects.requireNonNull(getSource(scan)));
    return copy;
  }

  /** Returns a copy of {@code plan} whose scans have the same sources. */
  public LogicalPlan copyPlan(LogicalPlan plan) {
    return plan.copyPlan(
        (node, copy) -> {
          if (getSource(node) instanceof TableSource source) {
            addScan(copy, source);
          }
        });
  }
}

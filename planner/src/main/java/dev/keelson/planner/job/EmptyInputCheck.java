package dev.keelson.planner.job;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.scan.SplitListing;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.Delivery;
import dev.keelson.spi.TableSource;
import java.util.List;
import java.util.Set;

/** Keeps the empty file or directory of a failed export from removing the rows of a table. */
final class EmptyInputCheck {
  private static final Set<SinkDefinition.Mode> REMOVING_MODES =
      Set.of(
          SinkDefinition.Mode.REPLACE,
          SinkDefinition.Mode.OVERWRITE,
          SinkDefinition.Mode.ROW_CHANGES);

  private EmptyInputCheck() {}

  /** {@code plan} has its filters at its scans. {@code sinks} is empty if it is only explained. */
  static void checkScans(LogicalPlan plan, TableScans scans, List<SinkDefinition> sinks) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode root : plan.roots()) {
      if (sinks.isEmpty() || !root.getOperator().hasSink()) {
        continue;
      }
      SinkDefinition sink = sinks.get(root.getOperator().getSink().getSinkIndex());
      if (!REMOVING_MODES.contains(sink.getMode()) || sink.getOnlyInserts()) {
        continue;
      }
      for (LogicalNode node : new LogicalPlan(List.of(root)).listNodes()) {
        if (scans.getSource(node) instanceof TableSource.Bounded source
            && source.findEmptyExport(SplitListing.listConditions(node, consumers)).orElse(null)
                instanceof String uri) {
          throw new KeelsonException(
              ErrorCode.PATH_NOT_FOUND,
              "%s is empty, as after a failed export, and the job replaces or removes rows of table %s. Export it again, or set the option '%s' = 'ignore' of table %s if it may be empty"
                  .formatted(
                      uri,
                      sink.getTable().getName(),
                      Delivery.ON_MISSING_FILES,
                      node.getOperator().getScan().getTable().getName()));
        }
      }
    }
  }
}

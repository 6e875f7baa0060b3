package dev.keelson.planner.logical;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.TableIdentities;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Refuses a stream job in which a source discovers a sink that its own events can reach. */
public final class SinkLoops {
  private final ConnectorRegistry connectors;
  private final SetMultimap<TableDefinition, TableDefinition> sinksBySource =
      LinkedHashMultimap.create();

  public SinkLoops(ConnectorRegistry connectors) {
    this.connectors = connectors;
  }

  /** Records that the events of the unbounded {@code sources} can change {@code sink}. */
  public void addSink(TableDefinition sink, Collection<TableDefinition> sources) {
    sources.forEach(source -> sinksBySource.put(source, sink));
  }

  /** Throws the connector's refusal of the first loop. Blocks. */
  public void rejectLoops() {
    Set<TableDefinition> sinks = new LinkedHashSet<>(sinksBySource.values());
    for (TableDefinition source : sinksBySource.keySet()) {
      for (TableDefinition sink : sinks) {
        Optional<KeelsonException> refusal = findRefusal(source, sink);
        if (refusal.isPresent() && canReachSink(source, sink)) {
          throw refusal.get();
        }
      }
    }
  }

  /** Also follows events through the sinks that another source of the job reads. */
  private boolean canReachSink(TableDefinition source, TableDefinition targetSink) {
    Set<TableDefinition> reachedSources = new HashSet<>(List.of(source));
    Deque<TableDefinition> pendingSources = new ArrayDeque<>(reachedSources);
    while (!pendingSources.isEmpty()) {
      Set<TableDefinition> sinks = sinksBySource.get(pendingSources.remove());
      if (sinks.contains(targetSink)) {
        return true;
      }
      for (TableDefinition reader : sinksBySource.keySet()) {
        if (!reachedSources.contains(reader)
            && sinks.stream().anyMatch(sink -> readsSink(reader, sink))) {
          reachedSources.add(reader);
          pendingSources.add(reader);
        }
      }
    }
    return false;
  }

  private boolean readsSink(TableDefinition source, TableDefinition sink) {
    return findRefusal(source, sink).isPresent()
        || TableIdentities.haveOverlap(
            connectors.resolveReadIdentities(source), connectors.resolveWrittenIdentities(sink));
  }

  private Optional<KeelsonException> findRefusal(TableDefinition source, TableDefinition sink) {
    try {
      connectors.rejectDiscoveredSink(source, sink);
      return Optional.empty();
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.INVALID_OPTION) {
        throw e;
      }
      return Optional.of(e);
    }
  }
}

package dev.keelson.connectors.kafka;

import com.google.common.base.Suppliers;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.TableCopier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The declarations of one topic in a job, whose offsets are pinned. The first read copies it. */
final class PlannedTopicRead {
  private final List<TableSource.Copied> sources = new ArrayList<>();
  private final List<List<Split>> splits = new ArrayList<>();
  private final Supplier<Optional<TableCopier>> copier = Suppliers.memoize(this::openCopier);
  private boolean hasCopiedRows;

  PlannedTopicRead(TestTables tables, TableDefinition... declarations) {
    TestTables job = tables.beginPlanning();
    for (TableDefinition declaration : declarations) {
      var source = (TableSource.Copied) job.createSource(declaration);
      sources.add(source);
      splits.add(source.listSplits(listColumns(source), List.of()));
    }
  }

  List<String> listWarnings() {
    return sources.getFirst().listWarnings();
  }

  void openSnapshot() {
    var _ = copier.get();
  }

  List<List<Object>> readRows(int declarationIndex) {
    if (!hasCopiedRows && copier.get().isPresent()) {
      try (TableCopier openCopier = copier.get().orElseThrow()) {
        openCopier.copyRows(new FixedReservation());
      }
      hasCopiedRows = true;
    }
    TableSource.Copied source = sources.get(declarationIndex);
    List<DataType> types = TestTables.getTypes(source.getColumns());
    List<List<Object>> rows = new ArrayList<>();
    for (Split split : splits.get(declarationIndex)) {
      source.readSplit(
          split.descriptor(),
          listColumns(source),
          batch -> rows.addAll(ColumnValues.getRows(types, batch)));
    }
    return rows;
  }

  private Optional<TableCopier> openCopier() {
    Optional<TableCopier> result =
        sources.stream()
            .filter(TableSource.Copied::needsCopy)
            .findFirst()
            .map(source -> source.createCopier(source.describeCopy()));
    result.ifPresent(TableCopier::openSnapshot);
    return result;
  }

  private static int[] listColumns(TableSource source) {
    return IntStream.range(0, source.getColumns().size()).toArray();
  }
}

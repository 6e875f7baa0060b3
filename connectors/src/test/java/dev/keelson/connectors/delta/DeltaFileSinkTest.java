package dev.keelson.connectors.delta;

import dev.keelson.connectors.SinkContract;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;

class DeltaFileSinkTest extends SinkContract {
  @Override
  protected TableDefinition defineEmptyTable(String name) {
    return TestTables.defineTable(
        COLUMNS, "connector", "delta", "path", directory.resolve("table").toString());
  }

  @Override
  protected List<List<Object>> readCommittedRows() {
    return tables.readRows(table);
  }

  @Override
  protected void resetTable() {
    tables.writeRows(table, SinkDefinition.Mode.REPLACE, List.of());
  }
}

package dev.keelson.planner.scan;

import dev.keelson.columnar.Field;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;

/** Derives table definitions from declared ones. */
public final class TableDefinitions {
  private TableDefinitions() {}

  public static TableDefinition withColumns(TableDefinition table, List<Field> columns) {
    return table.toBuilder().clearColumns().addAllColumns(TypeCodec.encodeFields(columns)).build();
  }
}

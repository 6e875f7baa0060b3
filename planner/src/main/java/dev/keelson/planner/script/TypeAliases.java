package dev.keelson.planner.script;

import dev.keelson.columnar.DataType;
import java.util.Map;

/** The type names of other dialects. A column definition and a cast accept the same ones. */
public final class TypeAliases {
  /** The keys are in upper case. */
  public static final Map<String, DataType> TYPES_BY_NAME =
      Map.ofEntries(
          Map.entry("BOOL", DataType.BOOLEAN),
          Map.entry("INT2", DataType.SMALLINT),
          Map.entry("INT4", DataType.INTEGER),
          Map.entry("INT8", DataType.BIGINT),
          Map.entry("LONG", DataType.BIGINT),
          Map.entry("FLOAT4", DataType.REAL),
          Map.entry("FLOAT8", DataType.DOUBLE),
          Map.entry("STRING", DataType.VARCHAR),
          Map.entry("TEXT", DataType.VARCHAR),
          Map.entry("BYTES", DataType.VARBINARY),
          Map.entry("BYTEA", DataType.VARBINARY),
          Map.entry("TIMESTAMP_NTZ", DataType.TIMESTAMP));

  private TypeAliases() {}
}

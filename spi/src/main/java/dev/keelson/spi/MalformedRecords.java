package dev.keelson.spi;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;

/**
 * Defines the scan of the records that a scan with {@code skips_malformed_records} omits. Both take
 * the same splits.
 */
public final class MalformedRecords {
  /** The columns of a dead-letter table that follow the table name. */
  public static final List<Field> COLUMNS =
      List.of(
          new Field("source_partition", DataType.VARCHAR),
              new Field("source_offset", DataType.BIGINT),
          new Field("record", DataType.VARBINARY), new Field("reason", DataType.VARCHAR));

  private MalformedRecords() {}

  public static TableDefinition createDefinition(TableDefinition parsedTable) {
    return parsedTable.toBuilder()
        .addAllMalformedRecordColumns(parsedTable.getColumnsList())
        .clearColumns()
        .addAllColumns(TypeCodec.encodeFields(COLUMNS))
        .clearPrimaryKey()
        .clearNotNullColumns()
        .clearMaxLengths()
        .clearWatermarkColumn()
        .build();
  }

  /**
   * Returns the table of a {@code definition} from {@link #createDefinition}, without its
   * constraints.
   */
  public static TableDefinition getParsedTable(TableDefinition definition) {
    return definition.toBuilder()
        .clearMalformedRecordColumns()
        .clearColumns()
        .addAllColumns(definition.getMalformedRecordColumnsList())
        .build();
  }
}

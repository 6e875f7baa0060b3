package dev.keelson.connectors.jdbc.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.jdbc.metadata.SourceTable;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The scales that a job infers for the {@code numeric} columns of a table whose values do not fit
 * the default one. The copier measures and stores them, and the leader then plans the job again.
 */
public record MeasuredScales(ObjectStore store, String uri) {
  /** All attempts to plan one job have their copies in one parent directory. */
  public static MeasuredScales locateScales(CopyDirectory copy, String tableIdentity) {
    return new MeasuredScales(
        copy.store(),
        ObjectUris.getParentUri(copy.uri())
            + "/scales-"
            + UUID.nameUUIDFromBytes(tableIdentity.getBytes(UTF_8)));
  }

  public List<Field> applyScales(List<Field> inferredColumns) {
    if (inferredColumns.stream().noneMatch(MeasuredScales::hasMaxPrecision)) {
      return inferredColumns;
    }
    Map<String, Field> measuredColumns =
        Maps.uniqueIndex(
            store
                .readObject(uri)
                .map(
                    bytes ->
                        TypeCodec.decodeFields(
                            Messages.parseMessage(
                                    TableDefinition.parser(), ByteString.copyFrom(bytes))
                                .getColumnsList()))
                .orElse(List.of()),
            Field::name);
    return inferredColumns.stream()
        .map(column -> measuredColumns.getOrDefault(column.name(), column))
        .toList();
  }

  /** Returns whether another scale holds the values of one of {@code columns}, and stores it. */
  boolean measureScales(SqlSession session, SourceTable table, List<Field> columns)
      throws SQLException {
    List<Field> measuredColumns = new ArrayList<>();
    for (Field column : columns) {
      measuredColumns.add(hasMaxPrecision(column) ? table.fitScale(session, column) : column);
    }
    if (measuredColumns.equals(columns)) {
      return false;
    }
    // Two declarations of one table may read different columns.
    Map<String, Field> storedColumns = new LinkedHashMap<>();
    Iterables.concat(applyScales(table.columns()), measuredColumns)
        .forEach(column -> storedColumns.put(column.name(), column));
    store.writeObject(
        uri,
        TableDefinition.newBuilder()
            .addAllColumns(TypeCodec.encodeFields(List.copyOf(storedColumns.values())))
            .build()
            .toByteArray());
    return true;
  }

  private static boolean hasMaxPrecision(Field column) {
    return column.type().kind() == TypeKind.DECIMAL
        && column.type().precision() == DataType.MAX_DECIMAL_PRECISION;
  }
}

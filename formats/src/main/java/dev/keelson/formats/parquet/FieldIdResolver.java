package dev.keelson.formats.parquet;

import com.google.common.collect.Streams;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.FieldIdMapping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.parquet.format.SchemaElement;

/**
 * Renames the fields of a file's schema by their ids, so that the lookups by name in readers and
 * statistics find the right field whatever name it had when the file was written.
 */
final class FieldIdResolver {
  private static final int ROOT_ID = -1;
  private static final int UNKNOWN_ID = -2;

  private record StoredName(int parentId, String name) {}

  private final Map<Integer, String> namesById = new HashMap<>();
  private final Map<StoredName, Integer> idsByStoredName = new HashMap<>();
  private final Map<String, FieldIdMapping.Entry> defaultsByName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  FieldIdResolver(FieldIdMapping mapping) {
    for (FieldIdMapping.Entry entry : mapping.getEntriesList()) {
      namesById.put(entry.getId(), entry.getName());
      if (entry.hasDefaultText()) {
        defaultsByName.put(entry.getName(), entry);
      }
    }
    mapping
        .getStoredNamesList()
        .forEach(
            name ->
                idsByStoredName.put(
                    new StoredName(name.getParentId(), name.getName()), name.getId()));
  }

  ParquetFooter renameFields(ParquetFooter footer) {
    SchemaNode root = footer.root();
    boolean hasIds = root.children().stream().anyMatch(child -> child.element().isSetField_id());
    if (!hasIds && idsByStoredName.isEmpty()) {
      throw ParquetFooter.addLocation(
          footer.file(),
          "the columns",
          new KeelsonException(
              ErrorCode.SCHEMA_MISMATCH,
              "they have no field ids, by which the table identifies them"));
    }
    RenamedSchema schema = new RenamedSchema(hasIds);
    schema.addNode(root, root.getName(), ROOT_ID);
    return new ParquetFooter(
        footer.file(),
        footer.rowGroups(),
        footer.midpoints(),
        SchemaNode.parseSchema(schema.elements),
        footer.writer(),
        Map.of(),
        this::findDefault,
        footer.byteCount());
  }

  private Optional<Column> findDefault(Field column) {
    return Optional.ofNullable(defaultsByName.get(column.name()))
        .map(
            entry -> {
              DataType type = TypeCodec.decodeType(entry.getDefaultType());
              return ColumnCoercions.createCoercion(type, column.type())
                  .apply(ColumnValues.createConstant(type, entry.getDefaultText(), 1));
            });
  }

  /** The elements of one file, in depth-first order. */
  private final class RenamedSchema {
    private final boolean hasIds;
    private final List<SchemaElement> elements = new ArrayList<>();

    RenamedSchema(boolean hasIds) {
      this.hasIds = hasIds;
    }

    void addNode(SchemaNode node, String name, int id) {
      elements.add(node.element().deepCopy().setName(name));
      if (node.isCollection()) {
        addEntries(node, id);
        return;
      }
      for (SchemaNode child : node.children()) {
        int childId = resolveId(child, new StoredName(id, child.getName()));
        // An unlisted field gets a unique name with a control character, for which no reader asks.
        addNode(child, namesById.getOrDefault(childId, "\1" + elements.size()), childId);
      }
    }

    /** Readers find the children of a list or a map by position. */
    private void addEntries(SchemaNode collection, int id) {
      SchemaNode repeated = collection.children().getFirst();
      if (collection.hasRepeatedElement()) {
        addNode(repeated, "array", resolveId(repeated, new StoredName(id, "element")));
        return;
      }
      elements.add(repeated.element().deepCopy().setName("list"));
      List<String> names =
          repeated.children().size() == 1 ? List.of("element") : List.of("key", "value");
      Streams.forEachPair(
          repeated.children().stream(),
          names.stream(),
          (child, name) -> addNode(child, name, resolveId(child, new StoredName(id, name))));
    }

    private int resolveId(SchemaNode node, StoredName storedName) {
      if (!hasIds) {
        return idsByStoredName.getOrDefault(storedName, UNKNOWN_ID);
      }
      return node.element().isSetField_id() ? node.element().getField_id() : UNKNOWN_ID;
    }
  }
}

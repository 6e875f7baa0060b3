package dev.keelson.formats.parquet;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.connector.FieldIdMapping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;

/**
 * Renames the fields of a file's schema by their ids, so that the lookups by name in readers and
 * statistics find the right field whatever name it had when the file was written.
 */
final class FieldIdResolver {
  private final Map<Integer, String> namesById = new HashMap<>();

  FieldIdResolver(FieldIdMapping mapping) {
    mapping.getEntriesList().forEach(entry -> namesById.put(entry.getId(), entry.getName()));
  }

  ParquetFooter renameFields(ParquetFooter footer) {
    SchemaNode root = footer.root();
    if (root.children().stream().noneMatch(child -> child.element().isSetField_id())) {
      throw ParquetFooter.addLocation(
          footer.file(),
          "the columns",
          new KeelsonException(
              ErrorCode.SCHEMA_MISMATCH,
              "they have no field ids, by which the table identifies them"));
    }
    List<SchemaElement> elements = new ArrayList<>();
    addElements(root, root.getName(), elements);
    return new ParquetFooter(
        footer.file(),
        footer.rowGroups(),
        footer.midpoints(),
        SchemaNode.parseSchema(elements),
        footer.writer(),
        Map.of(),
        footer.byteCount());
  }

  private void addElements(SchemaNode node, String name, List<SchemaElement> elements) {
    elements.add(node.element().deepCopy().setName(name));
    LogicalType logical = LogicalTypes.resolveLogicalType(node.element());
    for (SchemaNode child : node.children()) {
      if (child.isRepeated() && (logical.isSetLIST() || logical.isSetMAP())) {
        // Either name marks the element of a list in an older layout, and the first is the
        // parent's.
        boolean isTuple = child.getName().equals(node.getName() + "_tuple");
        addElements(child, isTuple ? "array" : child.getName(), elements);
      } else {
        addElements(child, resolveName(child, elements.size()), elements);
      }
    }
  }

  /** An unlisted field gets a unique name with a control character, for which no reader asks. */
  private String resolveName(SchemaNode node, int elementIndex) {
    String name =
        node.element().isSetField_id() ? namesById.get(node.element().getField_id()) : null;
    return name != null ? name : "\1" + elementIndex;
  }
}

package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.StoredField;
import dev.keelson.formats.parquet.encoding.PageInput;
import dev.keelson.spi.TableColumns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * A node of a file's schema tree.
 *
 * @param definitionLevel the number of optional or repeated nodes on the path, including this one
 * @param repetitionLevel the number of repeated nodes on the path, including this one
 * @param leafIndex the index, in each row group, of the column chunk of this node's first leaf
 * @param childrenByName the first of {@code children} with each exact name
 */
record SchemaNode(
    SchemaElement element,
    List<String> path,
    int definitionLevel,
    int repetitionLevel,
    int leafIndex,
    List<SchemaNode> children,
    Map<String, SchemaNode> childrenByName) {
  private static final int MAX_DEPTH = 100;

  /** Returns the root of the tree that {@code elements} list in depth-first order. */
  static SchemaNode parseSchema(List<SchemaElement> elements) {
    return parseNode(elements.iterator(), null, 0);
  }

  String getName() {
    return requireNonNull(element.getName());
  }

  Type getPhysicalType() {
    return requireNonNull(element.getType());
  }

  boolean isLeaf() {
    return children.isEmpty() && !path.isEmpty();
  }

  boolean isRepeated() {
    return element.getRepetition_type() == FieldRepetitionType.REPEATED;
  }

  /** Returns whether this is a top-level column with at most one value per row. */
  boolean isFlat() {
    return isLeaf() && path.size() == 1 && !isRepeated();
  }

  /** Returns whether this is a list or a map, whose only child is repeated. */
  boolean isCollection() {
    LogicalType logical = LogicalTypes.resolveLogicalType(element);
    return (logical.isSetLIST() || logical.isSetMAP())
        && children.size() == 1
        && children.getFirst().isRepeated();
  }

  /**
   * Returns whether the repeated child of this collection is the element of a list. Older writers
   * omit the middle level; the format defines how to recognize them.
   */
  boolean hasRepeatedElement() {
    SchemaNode repeated = children.getFirst();
    if (repeated.children.size() == 2 && LogicalTypes.resolveLogicalType(element).isSetMAP()) {
      return false;
    }
    return repeated.children.size() != 1
        || repeated.children.getFirst().isRepeated()
        || repeated.getName().equals("array")
        || repeated.getName().equals(getName() + "_tuple");
  }

  /** Returns whether the writer saw only NULLs in this subtree, and so could not choose a type. */
  boolean isUntyped() {
    return getLeaves().stream()
        .allMatch(leaf -> LogicalTypes.resolveLogicalType(leaf.element).isSetUNKNOWN());
  }

  List<SchemaNode> getLeaves() {
    return isLeaf()
        ? List.of(this)
        : children.stream().flatMap(child -> child.getLeaves().stream()).toList();
  }

  /** Returns the fields of this group, or those of the values of this list or map. */
  List<StoredField> listStoredFields() {
    LogicalType logical = LogicalTypes.resolveLogicalType(element);
    if ((logical.isSetLIST() || logical.isSetMAP()) && children.size() == 1) {
      SchemaNode repeated = children.getFirst();
      boolean hasValueNode = repeated.children.size() == (logical.isSetMAP() ? 2 : 1);
      return (hasValueNode ? repeated.children.getLast() : repeated).listStoredFields();
    }
    return Lists.transform(
        children, child -> new StoredField(child.getName(), child.listStoredFields()));
  }

  /** Returns the child with {@code name}, preferring an exact match to one that ignores case. */
  Optional<SchemaNode> findChild(String name) {
    SchemaNode exactMatch = childrenByName.get(name);
    if (exactMatch != null && childrenByName.size() == children.size()) {
      return Optional.of(exactMatch);
    }
    List<String> names = Lists.transform(children, SchemaNode::getName);
    OptionalInt index = TableColumns.findName(names, name);
    if (index.isEmpty()) {
      return Optional.empty();
    }
    if (Collections.frequency(names, names.get(index.getAsInt())) > 1) {
      throw new KeelsonException(
          ErrorCode.SCHEMA_MISMATCH,
          "a Parquet file has the column %s more than once; expected unique names"
              .formatted(String.join(".", children.get(index.getAsInt()).path())));
    }
    return Optional.of(children.get(index.getAsInt()));
  }

  private static SchemaNode parseNode(
      Iterator<SchemaElement> elements, @Nullable SchemaNode parent, int leafIndex) {
    if (!elements.hasNext()) {
      throw PageInput.createFormatError("the schema has fewer elements than its groups declare");
    }
    SchemaElement element = elements.next();
    SchemaNode node =
        parent == null
            ? new SchemaNode(element, List.of(), 0, 0, 0, new ArrayList<>(), new HashMap<>())
            : parent.createChild(element, leafIndex);
    for (int index = 0; index < element.getNum_children(); index++) {
      SchemaNode child = parseNode(elements, node, leafIndex);
      node.children.add(child);
      node.childrenByName.putIfAbsent(child.getName(), child);
      leafIndex += child.getLeaves().size();
    }
    if (node.isLeaf()
        && (!element.isSetType()
            || (element.getType() == Type.FIXED_LEN_BYTE_ARRAY && element.getType_length() < 1))) {
      throw PageInput.createFormatError(
          "column %s has no valid physical type".formatted(node.path));
    }
    return node;
  }

  private SchemaNode createChild(SchemaElement child, int childLeafIndex) {
    if (path.size() == MAX_DEPTH) {
      throw PageInput.createFormatError(
          "the schema is more than %d levels deep".formatted(MAX_DEPTH));
    }
    FieldRepetitionType repetition = child.getRepetition_type();
    return new SchemaNode(
        child,
        Stream.concat(path.stream(), Stream.of(child.getName())).toList(),
        definitionLevel + (repetition == FieldRepetitionType.REQUIRED ? 0 : 1),
        repetitionLevel + (repetition == FieldRepetitionType.REPEATED ? 1 : 0),
        childLeafIndex,
        new ArrayList<>(),
        new HashMap<>());
  }
}

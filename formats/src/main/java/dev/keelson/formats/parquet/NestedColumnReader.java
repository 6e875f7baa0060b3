package dev.keelson.formats.parquet;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.formats.parquet.encoding.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Assembles ARRAY, MAP and ROW values, in the format of {@link NestedValues}, from their leaves.
 */
final class NestedColumnReader implements ColumnReader {
  private final ColumnShape shape;
  private final List<@Nullable NestedColumnReader> components = new ArrayList<>();
  private final List<LeafCursor> leaves = new ArrayList<>();
  private final ByteWriter content = new ByteWriter(0);

  /** For a MAP, the offsets in {@link #content} at which its keys and values start and end. */
  private int[] entryOffsets = new int[16];

  NestedColumnReader(ColumnShape shape, Function<ColumnShape, ChunkReader> chunkOpener) {
    this.shape = shape;
    if (shape.isLeaf()) {
      leaves.add(new LeafCursor(chunkOpener.apply(shape)));
    }
    for (Optional<ColumnShape> component : shape.components()) {
      NestedColumnReader reader =
          component.map(found -> new NestedColumnReader(found, chunkOpener)).orElse(null);
      components.add(reader);
      if (reader != null) {
        leaves.addAll(reader.leaves);
      }
    }
  }

  @Override
  public Column readRows(Selection rows, ArrayArena arena) {
    int rowCount = rows.totalCount();
    BytesColumnBuilder builder = new BytesColumnBuilder(rowCount);
    for (int index = 0; index < rowCount; index++) {
      if (readContent()) {
        builder.appendBytes(content.getArray(), 0, content.getSize());
      } else {
        builder.appendNull();
      }
    }
    return rows.gatherRows(builder.build(), arena);
  }

  /** Reads the next value into {@code content}; returns false if it is NULL. */
  private boolean readContent() {
    content.setSize(0);
    LeafCursor firstLeaf = leaves.getFirst();
    int definitionLevel = firstLeaf.peekDefinitionLevel();
    if (definitionLevel < shape.node().definitionLevel()) {
      // A NULL or an empty collection is one entry in every leaf.
      leaves.forEach(LeafCursor::skipEntry);
      return definitionLevel >= shape.definitionLevel();
    }
    if (shape.type().kind() == TypeKind.MAP) {
      readMapEntries(firstLeaf);
      return true;
    }
    do {
      for (int index = 0; index < components.size(); index++) {
        copyComponent(components.get(index), content);
      }
    } while (shape.type().kind() == TypeKind.ARRAY && hasNextElement(firstLeaf));
    if (components.size() > shape.type().fields().size()) {
      // Each declared field is a NULL of one byte, and the stored field after them is dropped.
      content.setSize(shape.type().fields().size());
    }
    return true;
  }

  private void readMapEntries(LeafCursor firstLeaf) {
    int entryCount = 0;
    boolean isSorted = true;
    do {
      if (entryOffsets.length < 2 * entryCount + 3) {
        entryOffsets = Arrays.copyOf(entryOffsets, 2 * entryOffsets.length);
      }
      int index = 2 * entryCount++;
      copyComponent(components.getFirst(), content);
      entryOffsets[index + 1] = content.getSize();
      copyComponent(components.getLast(), content);
      entryOffsets[index + 2] = content.getSize();
      isSorted = isSorted && (index == 0 || compareKeys(index - 2, index) < 0);
    } while (hasNextElement(firstLeaf));
    if (!isSorted) {
      sortEntries(entryCount);
    }
  }

  private int compareKeys(int leftIndex, int rightIndex) {
    byte[] bytes = content.getArray();
    return ValueOrder.compareBytes(
        bytes,
        entryOffsets[leftIndex],
        entryOffsets[leftIndex + 1],
        bytes,
        entryOffsets[rightIndex],
        entryOffsets[rightIndex + 1]);
  }

  /** Of the entries with one key, the last remains. */
  private void sortEntries(int entryCount) {
    Map<Integer, Integer> indexesByKey = new TreeMap<>(this::compareKeys);
    for (int index = 0; index < 2 * entryCount; index += 2) {
      indexesByKey.put(index, index);
    }
    byte[] unsorted = content.toByteArray();
    content.setSize(0);
    for (int index : indexesByKey.values()) {
      content.writeBytes(
          unsorted, entryOffsets[index], entryOffsets[index + 2] - entryOffsets[index]);
    }
  }

  private boolean hasNextElement(LeafCursor leaf) {
    return leaf.peekRepetitionLevel() >= shape.node().repetitionLevel();
  }

  private static void copyComponent(@Nullable NestedColumnReader component, ByteWriter output) {
    if (component != null && component.shape.isLeaf()) {
      component.leaves.getFirst().copyEntry(output);
    } else if (component != null && component.readContent()) {
      output.writeByte(1);
      output.writeVarint(component.content.getSize());
      output.writeBytes(component.content.getArray(), 0, component.content.getSize());
    } else {
      output.writeByte(0);
    }
  }
}

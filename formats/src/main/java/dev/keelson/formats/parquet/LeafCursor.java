package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.NestedValues;
import dev.keelson.formats.parquet.encoding.Selection;
import org.jspecify.annotations.Nullable;

/** Steps through the entries of a leaf of a nested column. */
final class LeafCursor {
  private static final int RUN_LENGTH = 1024;

  private final ChunkReader chunk;
  private final int[] repetitionLevels = new int[RUN_LENGTH];
  private final int[] definitionLevels = new int[RUN_LENGTH];
  private @Nullable Column values;
  private int entryCount;
  private int entryIndex;
  private int valueIndex;

  LeafCursor(ChunkReader chunk) {
    this.chunk = chunk;
  }

  int peekDefinitionLevel() {
    decodeRunIfNeeded();
    return definitionLevels[entryIndex];
  }

  /** Returns 0 after the last entry, as at the start of a row. */
  int peekRepetitionLevel() {
    if (entryIndex == entryCount && !chunk.hasEntries()) {
      return 0;
    }
    decodeRunIfNeeded();
    return repetitionLevels[entryIndex];
  }

  void skipEntry() {
    if (peekDefinitionLevel() == chunk.getLeaf().definitionLevel()) {
      valueIndex++;
    }
    entryIndex++;
  }

  /** Consumes an entry and writes it as a component of {@link NestedValues}. */
  void copyEntry(ByteWriter output) {
    if (peekDefinitionLevel() == chunk.getLeaf().definitionLevel()) {
      NestedValues.writeComponent(requireNonNull(values), valueIndex, output);
    } else {
      output.writeByte(0);
    }
    skipEntry();
  }

  private void decodeRunIfNeeded() {
    if (entryIndex < entryCount) {
      return;
    }
    SchemaNode leaf = chunk.getLeaf();
    entryCount = chunk.startEntries(RUN_LENGTH);
    if (leaf.repetitionLevel() > 0) {
      chunk.getPage().repetitionLevels().decodeInts(repetitionLevels, entryCount);
    }
    if (leaf.definitionLevel() > 0) {
      chunk.getPage().definitionLevels().decodeInts(definitionLevels, entryCount);
    }
    int valueCount = 0;
    for (int index = 0; index < entryCount; index++) {
      valueCount += definitionLevels[index] == leaf.definitionLevel() ? 1 : 0;
    }
    values = chunk.decodeValues(Selection.selectAll(valueCount), ArrayArena.NO_REUSE);
    entryIndex = 0;
    valueIndex = 0;
  }
}

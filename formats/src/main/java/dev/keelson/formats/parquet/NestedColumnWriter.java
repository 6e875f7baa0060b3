package dev.keelson.formats.parquet;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.NestedValues;
import java.util.List;
import java.util.function.Function;

/** Splits ARRAY, MAP and ROW values, in the format of {@link NestedValues}, into their leaves. */
final class NestedColumnWriter {
  private final ColumnShape shape;
  private final List<NestedColumnWriter> components;
  private final List<Leaf> leaves;

  private record Leaf(ChunkWriter chunk, ColumnBuilder entries) {}

  NestedColumnWriter(ColumnShape shape, Function<ColumnShape, ChunkWriter> chunkFactory) {
    this.shape = shape;
    components =
        shape.components().stream()
            .map(part -> new NestedColumnWriter(part.orElseThrow(), chunkFactory))
            .toList();
    leaves =
        shape.isLeaf()
            ? List.of(
                new Leaf(
                    chunkFactory.apply(shape), ColumnBuilder.create(shape.type().getLayout(), 0)))
            : components.stream().flatMap(component -> component.leaves.stream()).toList();
  }

  void addRows(Column column) {
    BytesColumn rows = (BytesColumn) column;
    for (int index = 0; index < rows.getRowCount(); index++) {
      if (rows.isNull(index)) {
        addAbsentEntries(0, 0);
      } else {
        addContent(new ByteReader(rows.getData(), rows.getStart(index), rows.getEnd(index)), 0);
      }
    }
    leaves.forEach(leaf -> leaf.chunk.addEntries(leaf.entries.build()));
  }

  private void addContent(ByteReader content, int firstRepetitionLevel) {
    if (!content.hasRemaining()) {
      addAbsentEntries(firstRepetitionLevel, shape.definitionLevel());
    }
    for (int level = firstRepetitionLevel;
        content.hasRemaining();
        level = shape.node().repetitionLevel()) {
      for (NestedColumnWriter component : components) {
        component.addComponent(content, level, shape.node().definitionLevel());
      }
    }
  }

  private void addComponent(ByteReader input, int repetitionLevel, int parentDefinitionLevel) {
    if (input.getArray()[input.getPosition()] == 0) {
      if (shape.definitionLevel() == parentDefinitionLevel) {
        throw new KeelsonException(
            ErrorCode.INVALID_ARGUMENT,
            "Column %s has a NULL map key, which Parquet cannot store"
                .formatted(shape.node().path().getFirst()));
      }
      input.skipBytes(1);
      addAbsentEntries(repetitionLevel, parentDefinitionLevel);
    } else if (shape.isLeaf()) {
      leaves.getFirst().chunk.addLevels(repetitionLevel, shape.definitionLevel());
      NestedValues.readComponent(input, leaves.getFirst().entries);
    } else {
      input.skipBytes(1);
      int start = input.skipBytes(input.readVarint());
      addContent(new ByteReader(input.getArray(), start, input.getPosition()), repetitionLevel);
    }
  }

  private void addAbsentEntries(int repetitionLevel, int definitionLevel) {
    for (Leaf leaf : leaves) {
      leaf.chunk.addLevels(repetitionLevel, definitionLevel);
      leaf.entries.appendNull();
    }
  }
}

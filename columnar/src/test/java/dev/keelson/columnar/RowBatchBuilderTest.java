package dev.keelson.columnar;

import static dev.keelson.columnar.RandomBatches.createBatch;
import static dev.keelson.columnar.RandomBatches.getRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowBatchBuilderTest {
  @Property(tries = 300, seed = "1")
  void buildsAppendedRowsAndIsReusable(@ForAll long seed) {
    Random random = new Random(seed);
    RowBatchBuilder builder = RowBatchBuilder.forTypes(RandomBatches.TYPES, random.nextInt(100));
    List<RowBatch> expected = new ArrayList<>();
    List<RowBatch> actual = new ArrayList<>();
    RowBatch source = createBatch(random);
    for (int step = 0; step < 8; step++) {
      source = random.nextBoolean() ? source : createBatch(random);
      int rowCount = source.getRowCount();
      int offset = random.nextInt(rowCount + 1);
      int[] rows = random.ints(rowCount, 0, Math.max(1, rowCount)).toArray();
      switch (random.nextInt(4)) {
        case 0 -> {
          builder.appendRange(source, offset, rowCount - offset);
          expected.add(source.slice(offset, rowCount - offset));
        }
        case 1 -> {
          builder.appendRows(source, rows, offset, rowCount - offset);
          expected.add(source.gather(rows, offset, rowCount - offset));
        }
        case 2 -> {
          for (int index = 0; index < offset; index++) {
            builder.appendRow(source, rows[index]);
          }
          expected.add(source.gather(rows, 0, offset));
        }
        default -> actual.add(builder.build());
      }
    }
    actual.add(builder.build());

    assertThat(getRows(actual)).isEqualTo(getRows(expected));
  }

  @Example
  void mergesSmallDictionaries() {
    int[] rows = {0, 1, 1, 0, 1};
    Column first = ColumnValues.createColumn(DataType.VARCHAR, List.of("a", "b"));
    Column second = ColumnValues.createColumn(DataType.VARCHAR, List.of("c", "b"));

    RowBatch merged =
        RowBatches.concatenate(
            List.of(
                new RowBatch(5, first.gather(rows, 0, 5)),
                new RowBatch(5, second.gather(rows, 0, 5))));

    assertThat(merged.getBytesColumn(0).getEntryCount()).isEqualTo(3);
  }
}

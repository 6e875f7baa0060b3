package dev.keelson.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.RandomRows;
import dev.keelson.connectors.TestTables;
import java.util.List;
import org.junit.jupiter.api.Test;

class ValueWriterTest {
  @Test
  void spellsValuesLikeValueText() {
    List<DataType> types = TestTables.getTypes(RandomRows.SCALAR_COLUMNS);
    RowBatch batch =
        ColumnValues.createBatch(
            types, new RandomRows(0).createRows(RandomRows.SCALAR_COLUMNS, 3000));
    for (int index = 0; index < types.size(); index++) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        ByteWriter text = new ByteWriter(0);

        ValueWriter.writeValue(types.get(index), batch.getColumn(index), row, text);

        assertThat(new String(text.toByteArray(), UTF_8))
            .isEqualTo(ColumnValues.getText(types.get(index), batch.getColumn(index), row));
      }
    }
  }
}

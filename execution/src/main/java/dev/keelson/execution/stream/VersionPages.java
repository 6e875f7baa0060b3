package dev.keelson.execution.stream;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.StateKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores the versions of a temporal join that exceed the size of their key's entry. A page is a
 * {@link VersionList} of consecutive versions, under its key and the time of its first version. The
 * store exists only once a job needs it.
 */
final class VersionPages {
  static final int TARGET_PAGE_BYTES = 64 << 10;

  /** The size of the versions that a key's own entry may hold. */
  static final int MAX_INLINE_BYTES = 1 << 20;

  private final OperatorState state;
  private final int[] keyColumns;
  private final List<DataType> pageKeyTypes;
  private final List<DataType> valueTypes;

  private @Nullable KeyedStateStore store;

  /** The key in the first columns of a row. */
  record Key(RowBatch rows, int rowIndex) {}

  VersionPages(OperatorState state, List<DataType> keyTypes, List<DataType> valueTypes) {
    this.state = state;
    this.valueTypes = valueTypes;

    keyColumns = GroupTable.createSequence(0, keyTypes.size());
    pageKeyTypes = new ArrayList<>(keyTypes);
    pageKeyTypes.add(DataType.BIGINT);
    if (state.hasRestoredStore(StoreNames.VERSION_PAGES)) {
      var _ = getStore();
    }
  }

  private KeyedStateStore getStore() {
    if (store == null) {
      store = state.restoreStore(StoreNames.VERSION_PAGES, pageKeyTypes, valueTypes, List.of());
    }
    return store;
  }

  VersionList readPage(Key key, long timeMicros) {
    BytesColumn values = getStore().readValues(encodeKey(key, timeMicros));
    if (values.isNull(0)) {
      throw new IllegalStateException(
          "The page of versions at %d is missing".formatted(timeMicros));
    }
    return new VersionList().setValue(values, 0);
  }

  void writePage(Key key, NavigableMap<Long, ByteString> versions) {
    ByteWriter page = new ByteWriter(0);
    VersionList.encodeVersions(versions, page);
    getStore()
        .writeValues(
            encodeKey(key, versions.firstKey()),
            new BytesColumn(1, page.getArray(), new int[] {0, page.getSize()}, null));
  }

  void deletePage(Key key, long timeMicros) {
    getStore()
        .writeValues(
            encodeKey(key, timeMicros),
            (BytesColumn) RowBatches.createNullColumn(ColumnLayout.BYTES, 1));
  }

  private StateKeys encodeKey(Key key, long timeMicros) {
    return StateKeys.encodeRoutedKeys(
        RowBatches.appendColumns(
            key.rows().selectColumns(keyColumns).slice(key.rowIndex(), 1),
            new LongColumn(1, new long[] {timeMicros}, null)),
        keyColumns.length);
  }
}

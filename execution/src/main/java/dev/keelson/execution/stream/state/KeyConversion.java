package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.control.RowConversion;
import java.util.List;
import java.util.stream.IntStream;

/** Restores a store whose keys are rows of aggregates that an edit has changed. */
public final class KeyConversion {
  private KeyConversion() {}

  /**
   * Copies the entries of {@code formerStore} whose converted keys belong to {@code store}.
   *
   * @param formerStore has all key groups, because a converted key has another hash
   * @param conversion must keep the keys distinct
   */
  public static void copyEntries(
      KeyedStateStore formerStore,
      RowConversion conversion,
      List<DataType> keyTypes,
      KeyedStateStore store) {
    List<DataType> formerTypes = TypeCodec.decodeTypes(conversion.getFormerTypesList());
    RowConverter converter = new RowConverter(conversion);
    formerStore.scanKeys(
        formerKeys -> {
          RowBatch keys =
              RowCodec.decodeRows(
                  keyTypes,
                  ValueLayouts.rewriteValues(
                      formerKeys,
                      (output, index) ->
                          converter.convertRows(
                              new ByteReader(
                                  formerKeys.getData(),
                                  formerKeys.getStart(index),
                                  formerKeys.getEnd(index)),
                              output)));
          StateKeys encodedKeys = StateKeys.encodeKeys(keys);
          int[] indexes =
              IntStream.range(0, keys.getRowCount())
                  .filter(index -> store.getKeyGroups().containsHash(encodedKeys.getHash(index)))
                  .toArray();
          if (indexes.length > 0) {
            RowBatch formerRows =
                RowCodec.decodeRows(formerTypes, formerKeys).gather(indexes, 0, indexes.length);
            store.writeValues(
                StateKeys.encodeKeys(keys.gather(indexes, 0, indexes.length)),
                formerStore.readValues(StateKeys.encodeKeys(formerRows)));
          }
        });
  }
}

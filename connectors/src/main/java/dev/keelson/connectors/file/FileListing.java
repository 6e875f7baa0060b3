package dev.keelson.connectors.file;

import dev.keelson.columnar.Field;
import dev.keelson.connectors.proto.PartitionValue;
import java.util.List;
import java.util.function.Predicate;

/** One version of a table that consists of files. */
public interface FileListing {
  List<Field> inferColumns();

  /** Returns the first, the middle and the last file, which span the values of a sorted table. */
  List<DataFile> sampleFiles();

  static <T> List<T> selectSample(List<T> files) {
    return files.size() <= 3
        ? files
        : List.of(files.getFirst(), files.get(files.size() / 2), files.getLast());
  }

  /** Returns the files whose partition values satisfy {@code partitionFilter}. */
  List<DataFile> listFiles(Predicate<List<PartitionValue>> partitionFilter);
}

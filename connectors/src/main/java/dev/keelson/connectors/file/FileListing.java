package dev.keelson.connectors.file;

import dev.keelson.columnar.Field;
import dev.keelson.connectors.proto.PartitionValue;
import java.util.List;
import java.util.function.Predicate;

/** One version of a table that consists of files. */
public interface FileListing {
  List<Field> inferColumns();

  /** Returns the files whose partition values satisfy {@code partitionFilter}. */
  List<DataFile> listFiles(Predicate<List<PartitionValue>> partitionFilter);
}

package dev.keelson.connectors.table.format;

import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.protocol.connector.StagedFile;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Stores the deleted positions of any number of data files in few files. Those have the names
 * {@code deletion_vector_UUID.bin}, by which the cleanups recognize them.
 */
public interface DeletionVectorWriter extends AutoCloseable {
  /**
   * Returns the vector of {@code positions} in the file {@code dataUri}, which is durable after
   * {@link #completeFiles}.
   */
  DeletionVector addVector(String dataUri, RoaringBitmap positions);

  List<StagedFile> completeFiles();

  @Override
  void close();
}

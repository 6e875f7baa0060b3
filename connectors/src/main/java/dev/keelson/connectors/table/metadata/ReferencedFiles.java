package dev.keelson.connectors.table.metadata;

import com.google.common.hash.HashCode;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.storage.ObjectUris;

/**
 * The data files and deletion vector files of some entries. A log can name one file by several
 * paths, as after a shallow clone, so an absolute path stands for every file of that name.
 */
public final class ReferencedFiles implements AutoCloseable {
  // The values of the names in fingerprints.
  private static final int CANONICAL_PATHS = 0;
  private static final int ANY_PATH = 1;

  /** Has both URIs and file names. */
  private final FingerprintMap fingerprints;

  /** Closing the set closes {@code memory}. */
  public ReferencedFiles(MemoryReservation memory) {

    fingerprints = new FingerprintMap(memory, 0);
  }

  public static HashCode hashName(String uri) {
    return FingerprintMap.hashText(ObjectUris.getFileName(uri));
  }

  public void addFiles(TableFile file) {
    for (String uri : file.listUris()) {
      // The name of a deletion vector file is unique. Some writers repeat that of a data file in
      // each partition.
      int paths = uri.equals(file.getUri()) && file.hasCanonicalPath() ? CANONICAL_PATHS : ANY_PATH;
      HashCode name = hashName(uri);
      fingerprints.putValue(name, Math.max(paths, fingerprints.getValue(name)));
      fingerprints.addKey(FingerprintMap.hashText(uri));
    }
  }

  /** Returns whether the normalized {@code uri} in the table may be that of an added file. */
  public boolean containsUri(String uri) {
    return fingerprints.getValue(hashName(uri)) == ANY_PATH
        || fingerprints.containsKey(FingerprintMap.hashText(uri));
  }

  /** Returns whether an added file has the name of {@code uri}, in any directory. */
  public boolean containsName(String uri) {
    return fingerprints.containsKey(hashName(uri));
  }

  @Override
  public void close() {
    fingerprints.close();
  }
}

package dev.keelson.planner.analysis;

import com.google.common.io.ByteStreams;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.JarClassLoader;
import dev.keelson.formats.io.RangeInput;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * The JARs of a script. Each is copied to the job's directory, so a later change to the original
 * cannot affect the job, and the copy is deleted with the job's other files.
 */
final class UserJars implements AutoCloseable {
  /** The limit on the size of one JAR, and on the uncompressed size of all JARs. */
  private static final int MAX_BYTE_COUNT = 256 << 20;

  /** An open JAR keeps its directory on the heap: a header and a name for each entry. */
  private static final int MAX_DIRECTORY_BYTES = 32 << 20;

  private static final int READ_AHEAD_BYTES = 1 << 20;

  private final ObjectStore store;
  private final String jobDirectoryUri;
  private final JarClassLoader loader = new JarClassLoader("the script");
  private final List<String> uris = new ArrayList<>();
  private long uncompressedBytes;
  private long directoryBytes;

  UserJars(ObjectStore store, String jobDirectoryUri) {
    this.store = store;
    this.jobDirectoryUri = jobDirectoryUri;
  }

  /** Returns a loader of all JARs so far. */
  ClassLoader addJar(String location, Path baseDirectory) {
    String uri = ObjectUris.resolveUri(location, baseDirectory);
    ObjectMetadata original =
        store
            .getMetadata(uri)
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.PATH_NOT_FOUND, "JAR %s does not exist".formatted(uri)));
    if (original.length() > MAX_BYTE_COUNT) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED, "JAR %s has more than %d bytes".formatted(uri, MAX_BYTE_COUNT));
    }
    validateArchive(original);
    try (RangeInput input = openObject(original)) {
      loader.addJar(input);
    }
    String storedUri = "%s/jars/%d.jar".formatted(jobDirectoryUri, uris.size());
    try (RangeInput input = openObject(original);
        ObjectUpload upload = store.createUpload(storedUri)) {
      input.transferTo(upload);
      upload.complete();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    uris.add(storedUri);
    return loader;
  }

  /** Checks the limits and the checksums in constant memory. */
  private void validateArchive(ObjectMetadata jar) {
    try (ZipInputStream input = new ZipInputStream(openObject(jar))) {
      ZipEntry entry = input.getNextEntry();
      if (entry == null) {
        throw new IOException("It has no entries");
      }
      for (; entry != null; entry = input.getNextEntry()) {
        Cancellation.checkInterrupt();
        uncompressedBytes += ByteStreams.exhaust(ByteStreams.limit(input, MAX_BYTE_COUNT + 1L));
        directoryBytes += ZipEntry.CENHDR + entry.getName().length();
        if (uncompressedBytes > MAX_BYTE_COUNT || directoryBytes > MAX_DIRECTORY_BYTES) {
          throw new KeelsonException(
              ErrorCode.LIMIT_EXCEEDED,
              "The JARs of the script have more than %d bytes uncompressed, or more than %d bytes of entry headers"
                  .formatted(MAX_BYTE_COUNT, MAX_DIRECTORY_BYTES));
        }
      }
    } catch (IOException e) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "JAR %s is not a valid archive: %s".formatted(jar.uri(), e.getMessage()),
          e);
    }
  }

  /** A read fails if the object is no longer the version that {@code jar} describes. */
  private RangeInput openObject(ObjectMetadata jar) {
    return new RangeInput(store, jar, 0, jar.length(), READ_AHEAD_BYTES);
  }

  List<String> getUris() {
    return uris;
  }

  @Override
  public void close() {
    loader.close();
  }
}

package dev.keelson.connectors.file.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.time.LocalDate;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Records in the cluster's storage which jobs have published an output directory. A consumer may
 * remove the directory with its marker, and a master log that is restored runs the job again.
 */
public record PublicationRecords(ObjectStore store, String storageUri, String outputUri) {
  private static final int RETENTION_DAYS = 30;
  private static final Pattern RECORD_NAME = Pattern.compile("[0-9a-f-]{36}\\.(\\d{1,9})");

  boolean containsJob(String jobId) {
    String prefix = getRecordPrefix(jobId);
    return store.listObjects(ObjectUris.getParentUri(prefix)).stream()
        .anyMatch(object -> object.uri().startsWith(prefix));
  }

  /** Also deletes the expired records of the same subdirectory. */
  void addJob(String jobId, LocalDate today) {
    String prefix = getRecordPrefix(jobId);
    store.writeObject(prefix + today.toEpochDay(), jobId.getBytes(UTF_8));
    for (ObjectMetadata object : store.listObjects(ObjectUris.getParentUri(prefix))) {
      Matcher name = RECORD_NAME.matcher(ObjectUris.getFileName(object.uri()));
      if (name.matches() && Long.parseLong(name.group(1)) < today.toEpochDay() - RETENTION_DAYS) {
        store.deleteObject(object.uri());
      }
    }
  }

  /** The 256 subdirectories keep each listing short. The day of the record follows the prefix. */
  private String getRecordPrefix(String jobId) {
    String digest = UUID.nameUUIDFromBytes((jobId + " " + outputUri).getBytes(UTF_8)).toString();
    return "%s/published-directories-v1/%s/%s."
        .formatted(storageUri, digest.substring(0, 2), digest);
  }
}

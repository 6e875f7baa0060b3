package dev.keelson.storage.spool;

import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayList;
import java.util.List;

/**
 * The files that one task writes through the {@link UploadSpool}. They are durable only after
 * {@link #awaitUploads}, so nothing may read them or refer to them before. One thread calls it.
 */
public final class DeferredUploads implements AutoCloseable {
  private final UploadSpool spool;
  private final boolean mayUseDisk;
  private final List<SpooledUpload> uploads = new ArrayList<>();

  DeferredUploads(UploadSpool spool, boolean mayUseDisk) {
    this.spool = spool;
    this.mayUseDisk = mayUseDisk;
  }

  /**
   * Starts an object whose name will never have other content. A file system has its own write
   * buffer, so its files are written directly.
   */
  public ObjectUpload createUpload(ObjectStore store, String uri) {
    if (ObjectUris.isFileUri(uri)) {
      return store.createUpload(uri);
    }
    uploads.removeIf(SpooledUpload::isDurable);
    uploads.add(new SpooledUpload(spool, store, uri, mayUseDisk ? spool.computeDiskLimit() : 0));
    return uploads.getLast();
  }

  /** Returns whether a file is not durable yet, and throws the failure of a transfer. */
  public boolean hasPendingUploads() {
    uploads.removeIf(SpooledUpload::isDurable);
    return !uploads.isEmpty();
  }

  /** Waits until all files, which must be complete, are durable. */
  public void awaitUploads() {
    uploads.forEach(SpooledUpload::awaitTransfer);
  }

  /** Cancels the unfinished transfers. */
  @Override
  public void close() {
    uploads.forEach(SpooledUpload::cancelTransfer);
  }
}

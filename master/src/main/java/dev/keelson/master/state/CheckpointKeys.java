package dev.keelson.master.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.StorageIdentity;
import dev.keelson.storage.ObjectStore;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The keys of the stream checkpoints in the log. Each is derived from an {@code encryption.key},
 * which it does not reveal. The storage, which holds the jobs' state in plain text anyway, has a
 * copy, so a checkpoint outlives the rotation or the loss of that key. Thread-safe; may block.
 */
public final class CheckpointKeys {
  private final ObjectStore objectStore;
  private final String storageUri;
  private final String currentSecret;
  private final EncryptionKey currentKey;
  private final Map<Long, EncryptionKey> keysById = new ConcurrentHashMap<>();

  public CheckpointKeys(ObjectStore objectStore, String storageUri, EncryptionKey masterKey) {
    this.objectStore = objectStore;
    this.storageUri = storageUri;
    currentSecret = deriveSecret(masterKey);
    currentKey = new EncryptionKey(currentSecret);
    masterKey.listKeys().stream()
        .map(key -> new EncryptionKey(deriveSecret(key)))
        .forEach(key -> keysById.put(key.getKeyId(), key));
  }

  private static String deriveSecret(EncryptionKey masterKey) {
    return masterKey.computeDigest("checkpoint key", "").toString();
  }

  /**
   * Returns the key for new checkpoints once the storage has its copy. Calls the storage only if
   * {@code storage} does not record that copy, so a failover during an outage stalls no job.
   */
  EncryptionKey getStoredCurrentKey(StorageIdentity storage) {
    if (storage.getCheckpointKeyId() != currentKey.getKeyId()) {
      var _ = storeCurrentKey();
    }
    return currentKey;
  }

  /** Returns the id of the key. */
  public long storeCurrentKey() {
    String uri = getUri(currentKey.getKeyId());
    if (objectStore.readObject(uri).isEmpty()) {
      var _ = objectStore.putIfAbsent(uri, currentSecret.getBytes(UTF_8));
    }
    return currentKey.getKeyId();
  }

  /** Calls the storage only if this master lacks the {@code encryption.key} of {@code keyId}. */
  EncryptionKey getKey(long keyId) {
    if (keysById.get(keyId) instanceof EncryptionKey key) {
      return key;
    }
    EncryptionKey key =
        objectStore
            .readObject(getUri(keyId))
            .map(secret -> new EncryptionKey(new String(secret, UTF_8)))
            .filter(stored -> stored.getKeyId() == keyId)
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.CORRUPT_DATA,
                        "The job's checkpoint was stored under another encryption.key, and %s is missing or damaged; restore that file, or add that key to previous-encryption.keys"
                            .formatted(getUri(keyId))));
    keysById.put(keyId, key);
    return key;
  }

  private String getUri(long keyId) {
    return "%s/checkpoint-keys/%016x".formatted(storageUri, keyId);
  }
}

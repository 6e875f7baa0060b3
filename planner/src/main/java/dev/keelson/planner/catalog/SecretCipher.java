package dev.keelson.planner.catalog;

/** Encrypts the parts of catalog entries that may hold secrets. Thread-safe. */
public interface SecretCipher {
  /** For a catalog that is never stored. */
  SecretCipher NONE =
      new SecretCipher() {
        @Override
        public long getKeyId() {
          return 0;
        }

        @Override
        public boolean hasKey(long keyId) {
          return keyId == 0;
        }

        @Override
        public byte[] encryptBytes(byte[] plaintext) {
          return plaintext;
        }

        @Override
        public byte[] decryptBytes(byte[] ciphertext) {
          return ciphertext;
        }
      };

  /** Identifies the key of {@link #encryptBytes}, without revealing it. */
  long getKeyId();

  /** Returns whether {@link #decryptBytes} has the key with that id. */
  boolean hasKey(long keyId);

  byte[] encryptBytes(byte[] plaintext);

  byte[] decryptBytes(byte[] ciphertext);
}

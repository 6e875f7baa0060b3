package dev.keelson.systemtests.harness;

import java.util.Base64;
import java.util.Random;

/** Makes a plan too large for the master log, so that the leader writes it to the storage. */
public final class LargePlans {
  private LargePlans() {}

  /** Returns the text of a string literal that exceeds the limit even after compression. */
  public static String createLiteralText() {
    byte[] content = new byte[600_000];
    new Random(1).nextBytes(content);
    return Base64.getEncoder().encodeToString(content);
  }
}

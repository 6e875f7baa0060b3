package dev.keelson.formats.json;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.text.JsonScanner;

/**
 * Splits a line of objects without separators, as Amazon Data Firehose writes them. The arrays have
 * padding, and are restored before a method returns.
 */
public final class AdjacentObjects {
  private AdjacentObjects() {}

  /**
   * Returns the start of the object that follows the valid object at {@code start}, or else {@code
   * end}.
   */
  static int findNextStart(byte[] bytes, int start, int end) {
    byte followingByte = bytes[end];
    bytes[end] = 0;
    try {
      int offset = JsonScanner.skipWhitespace(bytes, start);
      if (bytes[offset] == '{') {
        offset = JsonScanner.skipWhitespace(bytes, JsonScanner.skipValue(bytes, offset, 0, true));
      }
      return bytes[offset] == '{' ? offset : end;
    } catch (KeelsonException _) {
      // The decoder reports the syntax error.
      return end;
    } finally {
      bytes[end] = followingByte;
    }
  }

  /** Returns the start of the last object in {@code bytes[start..end)}, which may be incomplete. */
  public static int findLastStart(byte[] bytes, int start, int end) {
    int lastStart = start;
    for (int next; (next = findNextStart(bytes, lastStart, end)) < end; ) {
      lastStart = next;
    }
    return lastStart;
  }
}

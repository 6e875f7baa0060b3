package dev.keelson.connectors.table.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.keelson.columnar.MemoryReservation;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Maps the 96-bit hashes of keys to non-negative integers, so that millions of file paths take 16
 * bytes per slot. Among 100 million keys, the probability of a collision is below 1e-13.
 */
public final class FingerprintMap implements AutoCloseable {
  public static final int ABSENT = -1;

  private static final int INTS_PER_SLOT = 4;
  private static final int VALUE_OFFSET = 3;

  private final MemoryReservation memory;

  /**
   * Open addressing. A slot has three words of the hash, then the value plus 1, or 0 if it is free.
   */
  private int[] slots = new int[0];

  private int keyCount;

  /** Closing the map closes {@code memory}. */
  public FingerprintMap(MemoryReservation memory, int expectedKeyCount) {
    this.memory = memory;
    rehash(16 + expectedKeyCount + expectedKeyCount / 3);
  }

  public static HashCode hashText(String text) {
    return Hashing.murmur3_128().hashString(text, UTF_8);
  }

  public void putValue(HashCode key, int value) {
    int slotCount = slots.length / INTS_PER_SLOT;
    if (keyCount > slotCount / 4 * 3) {
      rehash(slotCount + slotCount / 2);
    }
    int[] words = getWords(key);
    int offset = findSlot(words, 0);
    keyCount += slots[offset + VALUE_OFFSET] == 0 ? 1 : 0;
    System.arraycopy(words, 0, slots, offset, VALUE_OFFSET);
    slots[offset + VALUE_OFFSET] = value + 1;
  }

  /** Returns the value of {@code key}, or {@link #ABSENT}. */
  public int getValue(HashCode key) {
    return slots[findSlot(getWords(key), 0) + VALUE_OFFSET] - 1;
  }

  public void addKey(HashCode key) {
    putValue(key, 0);
  }

  public boolean containsKey(HashCode key) {
    return getValue(key) != ABSENT;
  }

  @Override
  public void close() {
    memory.close();
  }

  private static int[] getWords(HashCode key) {
    ByteBuffer bytes = ByteBuffer.wrap(key.asBytes());
    return new int[] {bytes.getInt(), bytes.getInt(), bytes.getInt()};
  }

  private int findSlot(int[] words, int start) {
    int offset = Math.floorMod(words[start], slots.length / INTS_PER_SLOT) * INTS_PER_SLOT;
    while (slots[offset + VALUE_OFFSET] != 0
        && !Arrays.equals(
            slots, offset, offset + VALUE_OFFSET, words, start, start + VALUE_OFFSET)) {
      offset = (offset + INTS_PER_SLOT) % slots.length;
    }
    return offset;
  }

  private void rehash(int slotCount) {
    int[] oldSlots = slots;
    int length = Math.multiplyExact(slotCount, INTS_PER_SLOT);
    memory.resize(((long) oldSlots.length + length) * Integer.BYTES);
    slots = new int[length];
    for (int offset = 0; offset < oldSlots.length; offset += INTS_PER_SLOT) {
      if (oldSlots[offset + VALUE_OFFSET] != 0) {
        System.arraycopy(oldSlots, offset, slots, findSlot(oldSlots, offset), INTS_PER_SLOT);
      }
    }
    memory.resize((long) length * Integer.BYTES);
  }
}

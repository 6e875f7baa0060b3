package dev.keelson.columnar;

import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The arrays that exceed the capacity of an {@link ArrayPool}, until the collector frees them. Most
 * are in the old generation, where they stay until a full collection anyway. Reusing them costs no
 * memory, and saves the promotions that would cause that collection. Not thread-safe.
 */
final class EvictedArrays<A> {
  // The most recently evicted first.
  private final NavigableMap<Integer, Deque<WeakReference<A>>> referencesByLength = new TreeMap<>();

  void addArray(A array) {
    Deque<WeakReference<A>> references =
        referencesByLength.computeIfAbsent(Array.getLength(array), _ -> new ArrayDeque<>());
    while (!references.isEmpty() && references.getLast().refersTo(null)) {
      references.removeLast();
    }
    references.addFirst(new WeakReference<>(array));
  }

  /** Removes and returns an array of {@code minLength} to twice as many elements. */
  @Nullable A pollArray(int minLength) {
    while (true) {
      Map.Entry<Integer, Deque<WeakReference<A>>> entry =
          referencesByLength.ceilingEntry(minLength);
      if (entry == null || entry.getKey() / 2 > minLength) {
        return null;
      }
      WeakReference<A> reference = entry.getValue().pollFirst();
      if (reference == null) {
        referencesByLength.remove(entry.getKey());
        continue;
      }
      A array = reference.get();
      if (array != null) {
        return array;
      }
    }
  }
}

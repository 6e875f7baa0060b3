package dev.keelson.planner.logical;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An append-only list whose {@link #indexOf} takes constant time. */
public final class IndexedList<T> extends AbstractList<T> {
  private final List<T> elements = new ArrayList<>();
  private final Map<T, Integer> firstIndexes = new HashMap<>();

  public IndexedList(List<? extends T> initialElements) {
    addAll(initialElements);
  }

  @Override
  public boolean add(T element) {
    firstIndexes.putIfAbsent(element, elements.size());
    return elements.add(element);
  }

  @Override
  public int indexOf(Object element) {
    return firstIndexes.getOrDefault(element, -1);
  }

  @Override
  public T get(int index) {
    return elements.get(index);
  }

  @Override
  public int size() {
    return elements.size();
  }
}

package dev.keelson.planner.sql;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.SqlException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Compiles a view again when a view or a function that it reads is replaced, and refuses to read it
 * if that is impossible. Names ignore case.
 */
public final class ViewDependencies {
  /** The relations that each view reads, directly or through other views. */
  private final Map<String, Set<String>> inputsByView =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, String> replacedInputsByView =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final TreeSet<String> readNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, Runnable> compilersByView =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /**
   * Runs {@code compiler}, which puts the view {@code name} into the scope, and records its inputs.
   */
  void compileView(String name, Runnable compiler) {
    readNames.clear();
    compiler.run();
    inputsByView.put(name, new TreeSet<>(readNames));
    compilersByView.put(name, compiler);
  }

  /**
   * Makes the other views that read {@code name} unreadable, and returns them, each after its
   * inputs.
   */
  List<String> invalidateDependentViews(String name) {
    List<String> views =
        inputsByView.entrySet().stream()
            .filter(view -> view.getValue().contains(name) && !view.getKey().equalsIgnoreCase(name))
            .sorted(Comparator.comparingInt(view -> view.getValue().size()))
            .map(Map.Entry::getKey)
            .toList();
    views.forEach(view -> replacedInputsByView.put(view, name));
    return views;
  }

  /** Gives the new definition of {@code name} to the views that read it, unless it reads them. */
  void recompileDependentViews(String name) {
    Set<String> inputs = inputsByView.getOrDefault(name, Set.of());
    for (String view : invalidateDependentViews(name)) {
      try {
        if (!inputs.contains(view)) {
          compileView(view, Objects.requireNonNull(compilersByView.get(view)));
        }
      } catch (SqlException _) {
        // The view stays unreadable, which is an error only if a later statement reads it.
      }
    }
  }

  void removeView(String name) {
    inputsByView.remove(name);
    compilersByView.remove(name);
    replacedInputsByView.remove(name);
  }

  void recordRead(String name) {
    String replacedInput = replacedInputsByView.get(name);
    if (replacedInput != null) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "The view %s reads the earlier definition of %s; repeat its definition with CREATE OR REPLACE VIEW %s"
              .formatted(name, replacedInput, name));
    }
    readNames.add(name);
    readNames.addAll(inputsByView.getOrDefault(name, Set.of()));
  }
}

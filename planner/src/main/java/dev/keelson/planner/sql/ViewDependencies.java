package dev.keelson.planner.sql;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Refuses to read a view that was compiled with an earlier definition of another view. Names ignore
 * case.
 */
public final class ViewDependencies {
  /** The relations that each view reads, directly or through other views. */
  private final Map<String, Set<String>> inputsByView =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, String> replacedInputsByView =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final TreeSet<String> readNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /** Starts to collect the inputs of a view. */
  public void startView() {
    readNames.clear();
  }

  /**
   * Records the collected inputs for {@code name}. With {@code isReplacement}, its dependent views
   * become unreadable.
   */
  public void finishView(String name, boolean isReplacement) {
    inputsByView.forEach(
        (view, inputs) -> {
          if (isReplacement && inputs.contains(name)) {
            replacedInputsByView.put(view, name);
          }
        });
    inputsByView.put(name, new TreeSet<>(readNames));
  }

  void removeView(String name) {
    inputsByView.remove(name);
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

package dev.keelson.planner.binder;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;

/** The definitions of a WINDOW clause. */
final class NamedWindows {
  private final Map<String, SqlWindow> windowsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** A definition may extend an earlier one. */
  NamedWindows(List<SqlNode> definitions) {
    for (SqlNode definition : definitions) {
      SqlIdentifier name = Objects.requireNonNull(((SqlWindow) definition).getDeclName());
      if (windowsByName.put(name.getSimple(), resolveWindow(definition)) != null) {
        throw new BindException(name, "Window '%s' is defined twice".formatted(name));
      }
    }
  }

  /** Returns the partition keys and the sort keys of all definitions. */
  List<SqlNode> listKeys() {
    List<SqlNode> keys = new ArrayList<>();
    for (SqlWindow window : windowsByName.values()) {
      keys.addAll(window.getPartitionList());
      SortItem.parseItems(window.getOrderList()).forEach(item -> keys.add(item.key()));
    }
    return keys;
  }

  /** Returns a window that has the clauses of {@code windowOrName} and of the window it extends. */
  SqlWindow resolveWindow(SqlNode windowOrName) {
    if (windowOrName instanceof SqlIdentifier name) {
      return Optional.ofNullable(windowsByName.get(name.getSimple()))
          .orElseThrow(() -> new BindException(name, "Window '%s' not found".formatted(name)));
    }
    SqlWindow window = (SqlWindow) windowOrName;
    SqlIdentifier baseName = window.getRefName();
    if (baseName == null) {
      return window;
    }
    SqlWindow base = resolveWindow(baseName);
    boolean hasOrder = !window.getOrderList().isEmpty();
    boolean hasFrame = window.getLowerBound() != null;
    if (!window.getPartitionList().isEmpty()
        || (hasOrder && !base.getOrderList().isEmpty())
        || ((hasOrder || hasFrame) && base.getLowerBound() != null)) {
      throw new BindException(
          window,
          "A window may only append an ORDER BY and a frame to the clauses of '%s'"
              .formatted(baseName));
    }
    SqlWindow frame = hasFrame ? window : base;
    return SqlWindow.create(
        null,
        null,
        base.getPartitionList(),
        (hasOrder ? window : base).getOrderList(),
        SqlLiteral.createBoolean(frame.isRows(), frame.getParserPosition()),
        frame.getLowerBound(),
        frame.getUpperBound(),
        null,
        frame.getExclude(),
        window.getParserPosition());
  }
}

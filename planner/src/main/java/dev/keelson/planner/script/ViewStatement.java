package dev.keelson.planner.script;

import java.util.Map;

/** A statement that fills a materialized view. */
public sealed interface ViewStatement extends Statement.Executable {
  /** {@code CREATE MATERIALIZED VIEW}, with the {@code options} of its WITH clause. */
  record Create(Statement.CreateView view, Map<String, String> options) implements ViewStatement {
    @Override
    public Token subject() {
      return view.subject();
    }
  }

  /** {@code REFRESH MATERIALIZED VIEW subject [FULL]}. */
  record Refresh(Token subject, boolean isFull) implements ViewStatement {}
}

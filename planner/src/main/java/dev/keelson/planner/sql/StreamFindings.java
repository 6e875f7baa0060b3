package dev.keelson.planner.sql;

import dev.keelson.planner.SqlException;
import java.util.ArrayList;
import java.util.List;

/** Collects the properties of a script's queries that matter only if it is a stream job. */
public final class StreamFindings {
  final List<SqlException> errors = new ArrayList<>();
  boolean mixesTextWithNumbers;

  public void addError(SqlException error) {
    errors.add(error);
  }

  /** Returns one error for each query that is valid only in a batch job. */
  public List<SqlException> getErrors() {
    return errors;
  }

  public boolean mixesTextWithNumbers() {
    return mixesTextWithNumbers;
  }
}

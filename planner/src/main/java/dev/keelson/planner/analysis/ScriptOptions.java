package dev.keelson.planner.analysis;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.Token;
import dev.keelson.spi.option.JobOption;
import dev.keelson.spi.option.JobOptions;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The options of one job: those that its SET statements give, and the definitions that override
 * them.
 */
public final class ScriptOptions {
  private final Map<String, String> overrides = new HashMap<>();
  private final Map<String, Statement.SetOption> statementsByKey = new LinkedHashMap<>();
  private boolean allowsStreamOptions;

  /**
   * Returns the value that {@code script} and {@code overrides} give to {@code option}, without
   * I/O.
   */
  public static <T> Optional<T> findValue(
      JobOption<Optional<T>> option, String script, Map<String, String> overrides) {
    Map<String, String> values = new HashMap<>(overrides);
    // A variable can be a part of the key, or the whole statement of an EXECUTE IMMEDIATE.
    if (script.contains(option.key()) || script.contains("${")) {
      for (Statement statement :
          StatementRegistry.parseScript(
              script, name -> Optional.ofNullable(overrides.get(name)), false)) {
        if (statement instanceof Statement.SetOption assignment) {
          values.putIfAbsent(assignment.subject().value(), assignment.value());
        }
      }
    }
    return option.getValue(values);
  }

  void addOverride(String key, String value) {
    overrides.put(key, JobOptions.validateOption(key, value));
  }

  /** Sets an option unless the script sets it. It follows all SET statements. */
  void addDefault(String key, String value) {
    if (!getValues().containsKey(key)) {
      addOverride(key, value);
    }
  }

  void addStatement(Statement.SetOption statement) {
    Token key = statement.subject();
    key.reportErrors(() -> JobOptions.validateOption(key.value(), statement.value()));
    Statement.SetOption earlier = statementsByKey.putIfAbsent(key.value(), statement);
    if (earlier != null && !earlier.value().equals(statement.value())) {
      throw key.createError(
          ErrorCode.INVALID_OPTION,
          "Line %d sets option '%s' to another value; an option has one value for the whole script"
              .formatted(earlier.subject().line(), key.value()));
    }
  }

  public Map<String, String> getValues() {
    Map<String, String> values = new TreeMap<>(overrides);
    statementsByKey.forEach((key, statement) -> values.putIfAbsent(key, statement.value()));
    return values;
  }

  /** For a script whose stream job is omitted, because its materialized view exists. */
  void allowStreamOptions() {
    allowsStreamOptions = true;
  }

  /** Refuses an option that only the other kind of job reads. */
  public void validateJobKind(boolean isStream) {
    for (String key : getValues().keySet()) {
      if (JobOptions.isForOtherJobKind(key, isStream) && (isStream || !allowsStreamOptions)) {
        String reason =
            "Option '%s' has no effect on this job, which is a %s; remove it"
                .formatted(
                    key,
                    isStream ? "stream job" : "batch job because all of its tables are bounded");
        Statement.SetOption statement = statementsByKey.get(key);
        throw statement == null
            ? new KeelsonException(ErrorCode.INVALID_OPTION, reason)
            : statement.subject().createError(ErrorCode.INVALID_OPTION, reason);
      }
    }
  }
}

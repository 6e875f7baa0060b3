package dev.keelson.testservices;

import com.google.common.base.Suppliers;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The library PyIceberg, in one Python process per JVM, as a client of the catalog at {@code
 * catalogUri}. A refusal is an {@link EngineException}.
 */
public record PyIceberg(URI catalogUri) {
  private static final Supplier<EngineProcess> PROCESS =
      Suppliers.memoize(() -> EngineProcess.startPython("test-pyiceberg", "pyiceberg_driver.py"));

  /** Returns each value as Python's text, or null for NULL. */
  public List<List<@Nullable String>> readRows(String tableName) {
    return callFunction("read_rows", tableName);
  }

  /**
   * For each of {@code texts}, returns the column {@code id} of a scan with the filter {@code
   * column = text}. Null selects NULL.
   */
  public List<List<@Nullable String>> selectIds(
      String tableName, String column, List<@Nullable String> texts) {
    return callFunction(
        "select_ids",
        tableName,
        Stream.concat(Stream.of(column), texts.stream()).toArray(String[]::new));
  }

  /** {@code rowsJson} is an array with an object for each row. */
  public void appendRows(String tableName, String rowsJson) {
    callFunction("append_rows", tableName, rowsJson);
  }

  private List<List<@Nullable String>> callFunction(
      String name, String tableName, @Nullable String... arguments) {
    return PROCESS
        .get()
        .sendRequest(List.of(name, catalogUri.toString(), tableName, Arrays.asList(arguments)));
  }
}

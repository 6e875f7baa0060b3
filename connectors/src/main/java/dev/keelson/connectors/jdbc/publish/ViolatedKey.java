package dev.keelson.connectors.jdbc.publish;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The key that the error of a unique, exclusion or foreign key constraint names. Its form, {@code
 * (columns)=(values)}, does not depend on the server's language.
 *
 * @param values the rest of the message, because a value can contain a parenthesis
 */
record ViolatedKey(List<String> quotedColumnNames, String values) {
  private static final Pattern KEY = Pattern.compile("\\(([^()]+)\\)=\\((.*)", Pattern.DOTALL);

  static Optional<ViolatedKey> parseMessage(String message) {
    return KEY.matcher(message)
        .results()
        .findFirst()
        .map(
            match ->
                new ViolatedKey(
                    Splitter.on(", ")
                        .trimResults(CharMatcher.is('"'))
                        .splitToStream(match.group(1))
                        .map(SqlSession::quoteIdentifier)
                        .toList(),
                    match.group(2)));
  }

  /** Returns the indexes of the {@code rows} that have this key, in ascending order. */
  List<Integer> findRowIndexes(SqlSession session, List<TargetColumn> columns, RowBatch rows)
      throws SQLException {
    List<TargetColumn> keyColumns =
        quotedColumnNames.stream()
            .flatMap(name -> columns.stream().filter(column -> column.name().equals(name)))
            .distinct()
            .toList();
    if (keyColumns.size() != quotedColumnNames.size()) {
      return List.of();
    }
    String storedValues =
        keyColumns.stream().map(TargetColumn::createStoredValue).collect(Collectors.joining(", "));
    List<List<String>> keys =
        session.execute(
            "SELECT concat_ws(', ', %s) FROM (%s) keys"
                .formatted(storedValues, RowStatements.createSelect(keyColumns)),
            RowStatements.createArrays(keyColumns, rows));
    return IntStream.range(0, keys.size())
        .filter(index -> values.startsWith(keys.get(index).getFirst() + ")"))
        .boxed()
        .toList();
  }
}

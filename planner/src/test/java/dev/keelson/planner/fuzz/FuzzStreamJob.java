package dev.keelson.planner.fuzz;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.JobPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A stream job that writes each output of a {@link FuzzScript} to a sink that accepts it. */
final class FuzzStreamJob {
  private static final String RETENTION_OPTION = "SET 'stream.state.retention' = '1 ms';\n";

  private final FuzzScript script;
  private final Path directory;
  private final StringBuilder batchQueries = new StringBuilder();
  private final StringBuilder text = new StringBuilder();
  private int sinkCount;

  /** {@code prefersAppends} omits the primary key of each sink whose rows become final. */
  FuzzStreamJob(
      FuzzScript script, int eventCount, Path directory, Random random, boolean prefersAppends) {
    this.script = script;
    this.directory = directory;
    text.append(script.declareViews(true, eventCount));
    for (FuzzView output : script.getOutputs()) {
      boolean isAdded =
          (prefersAppends && tryAddSink(output.query(), 0))
              || (output.uniqueKeyCount() > 0
                  && tryAddSink(output.query(), output.uniqueKeyCount()));
      if (!isAdded) {
        int columnCount = output.kinds().size();
        String countQuery =
            "SELECT %s, COUNT(*) AS n FROM (%s) GROUP BY %1$s"
                .formatted(formatColumnNames(columnCount), output.query());
        // A second reader of a view can prevent the rewrite that made an earlier sink acceptable.
        if (!tryAddSink(countQuery, columnCount) && sinkCount == 0) {
          addSink(countQuery, columnCount);
        }
      }
    }
    if (random.nextInt(3) > 0 && isAccepted(RETENTION_OPTION)) {
      text.append(RETENTION_OPTION);
    }
  }

  String getText() {
    return text.toString();
  }

  JobPlan planJob() {
    return LocalJobRunner.planScript(getText(), Map.of(), directory);
  }

  /** Returns by sink the batch result over the events whose ids are below {@code endId}. */
  Map<Integer, List<List<Object>>> runBatch(int endId) {
    return LocalJobRunner.runScript(script.declareViews(false, endId) + batchQueries, directory)
        .results();
  }

  private boolean isAccepted(String statements) {
    try {
      LocalJobRunner.planScript(text + statements, Map.of(), directory);
      return true;
    } catch (KeelsonException e) {
      if (e.getErrorCode().getCategory() != ErrorCode.Category.REQUEST) {
        throw e;
      }
      return false;
    }
  }

  private boolean tryAddSink(String query, int keyCount) {
    if (!isAccepted(formatInsert(query, keyCount))) {
      return false;
    }
    addSink(query, keyCount);
    return true;
  }

  private void addSink(String query, int keyCount) {
    text.append(formatInsert(query, keyCount));
    batchQueries.append(query).append(";\n");
    sinkCount++;
  }

  private String formatInsert(String query, int keyCount) {
    String columns =
        LocalJobRunner.planScript(script.declareViews(false, 1) + query, Map.of(), directory)
            .getResults(0)
            .getColumnsList()
            .stream()
            .map(column -> column.getName() + " " + TypeCodec.decodeType(column.getType()))
            .collect(Collectors.joining(", "));
    String primaryKey =
        keyCount == 0
            ? ""
            : ", PRIMARY KEY (%s) NOT ENFORCED".formatted(formatColumnNames(keyCount));
    return """
    CREATE TABLE sink%d (%s%s) WITH ('connector' = 'delta', 'path' = 'sink%1$d');
    INSERT INTO sink%1$d %s;
    """
        .formatted(sinkCount, columns, primaryKey, query);
  }

  private static String formatColumnNames(int columnCount) {
    return IntStream.range(0, columnCount)
        .mapToObj(index -> "c" + index)
        .collect(Collectors.joining(", "));
  }
}

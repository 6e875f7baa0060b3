package dev.keelson.systemtests.history;

import com.google.common.collect.Lists;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.ResultPage;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.history.Event.SchemaRead;
import dev.keelson.systemtests.history.Event.SchemaWrite;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.systemtests.history.StatementGenerator.Change;
import dev.keelson.systemtests.history.StatementGenerator.Kind;
import dev.keelson.systemtests.history.StatementGenerator.RestorePoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * The only writer of one schema, so none of its jobs has a conflict. One thread writes, and any
 * thread may read.
 */
final class StatementClient {
  private final History history;
  private final RecordingClient client;
  private final String schemaName;
  private final List<Kind> remainingKinds = new ArrayList<>();
  private SchemaModel model = SchemaModel.INITIAL;
  private RestorePoint restorePoint = new RestorePoint(0, model.accounts());
  private long scriptCount;

  StatementClient(History history, RecordingClient client, String schemaName) {
    this.history = history;
    this.client = client;
    this.schemaName = schemaName;
  }

  SchemaModel getModel() {
    return model;
  }

  void createSchema() throws InterruptedException {
    long startMicros = history.getTimeMicros();
    finishWrite(
        startMicros, "CREATE_SCHEMA", submitScript(SchemaModel.formatCreation(schemaName)), model);
  }

  /** Runs a script, sometimes cancels it, and then reads the schema. */
  void runScript(Random random) throws InterruptedException {
    Kind kind = chooseKind(random);
    Change change =
        new StatementGenerator(model, ++scriptCount, random).generateChange(kind, restorePoint);
    long startMicros = history.getTimeMicros();
    String jobId = submitScript("USE %s; %s".formatted(schemaName, change.script()));
    if (random.nextInt(8) == 0) {
      Thread.sleep(random.nextInt(200));
      client.endJob(jobId, JobState.CANCELLED);
    }
    if (finishWrite(startMicros, kind.name(), jobId, change.result())
        && (kind == Kind.VACUUM || kind == Kind.EXCHANGE_TABLE)) {
      ResultPage versions =
          client.runQuery("DESCRIBE HISTORY %s.accounts LIMIT 1".formatted(schemaName));
      restorePoint =
          new RestorePoint(Long.parseLong(versions.rows().getFirst().getFirst()), model.accounts());
    }
    readSchema(random);
  }

  void readSchema(Random random) throws InterruptedException {
    int queryIndex = random.nextInt(SchemaModel.QUERY_TEMPLATES.size());
    long startMicros = history.getTimeMicros();
    ResultPage page =
        client.runQuery(SchemaModel.QUERY_TEMPLATES.get(queryIndex).formatted(schemaName));
    String result =
        SchemaModel.formatResult(
            Lists.transform(page.columns(), ResultPage.ResultColumn::name), page.rows().stream());
    history.addEvent(
        new SchemaRead(startMicros, history.getTimeMicros(), schemaName, queryIndex, result));
  }

  /** Draws without replacement, so that a short round has every kind. */
  private Kind chooseKind(Random random) {
    if (remainingKinds.isEmpty()) {
      Collections.addAll(remainingKinds, Kind.values());
      Collections.addAll(
          remainingKinds,
          Kind.MERGE,
          Kind.MERGE,
          Kind.MERGE,
          Kind.UPDATE,
          Kind.ALTER_COLUMN,
          Kind.ALTER_COLUMN);
      Collections.shuffle(remainingKinds, random);
    }
    return remainingKinds.removeLast();
  }

  private String submitScript(String script) throws InterruptedException {
    return client.submitJob(SubmitJobRequest.forScript(script), Submission.STATEMENT);
  }

  /** Returns whether the job has succeeded. */
  private boolean finishWrite(long startMicros, String kind, String jobId, SchemaModel result)
      throws InterruptedException {
    if (client.waitForEnd(jobId).state() != JobState.SUCCEEDED) {
      return false;
    }
    model = result;
    history.addEvent(
        new SchemaWrite(
            startMicros, history.getTimeMicros(), schemaName, kind, model.formatResults()));
    return true;
  }
}

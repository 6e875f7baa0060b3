package dev.keelson.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.FileRemoval;
import dev.keelson.systemtests.history.Event.LedgerWrite;
import dev.keelson.systemtests.history.Event.LedgerWrite.Kind;
import dev.keelson.systemtests.history.Event.TableRead;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with the rows of append 1. */
final class LedgerCheckerTest {
  private final History history = new History();

  @BeforeEach
  void appendFirstRows() {
    addWrite(0, 1, Kind.APPEND, JobState.SUCCEEDED);
    addVersion(5, new AppendedRows(1, 0, 0));
  }

  @Test
  void acceptsRewriteThatKeepsConcurrentAppend() {
    addConcurrentAppendAndRewrite(20);
    addVersion(26, new AppendedRows(1, 1, 3), new AppendedRows(2, 0, 0));

    assertThat(new LedgerChecker(history).findViolations()).isEmpty();
  }

  @Test
  void rejectsRewriteThatErasesConcurrentAppend() {
    addConcurrentAppendAndRewrite(20);
    addVersion(26, new AppendedRows(1, 1, 3));

    assertViolation("lost rows");
  }

  @Test
  void rejectsRewriteThatSkipsEarlierAppend() {
    addConcurrentAppendAndRewrite(25);
    addVersion(26, new AppendedRows(1, 1, 3), new AppendedRows(2, 0, 0));

    assertViolation("a later rewrite skipped");
  }

  @Test
  void rejectsLostUpdate() {
    addWrite(20, 2, Kind.REWRITE, JobState.SUCCEEDED);
    addWrite(20, 3, Kind.REWRITE, JobState.SUCCEEDED);
    addVersion(22, new AppendedRows(1, 1, 2));
    addVersion(24, new AppendedRows(1, 1, 3));

    assertViolation("lost an update");
  }

  @Test
  void rejectsRepeatedRewrite() {
    addWrite(20, 2, Kind.REWRITE, JobState.SUCCEEDED);
    addVersion(22, new AppendedRows(1, 1, 2));
    addVersion(24, new AppendedRows(1, 2, 2));

    assertViolation("for the second time");
  }

  @Test
  void rejectsMissingViewOnlyAfterItsAppendHasSucceeded() {
    history.addEvent(new Event.CatalogRead(5, 6, List.of()));
    history.addEvent(new Event.CatalogRead(20, 21, List.of(1L)));
    assertThat(new LedgerChecker(history).findViolations()).isEmpty();

    history.addEvent(new Event.CatalogRead(30, 31, List.of()));
    assertViolation("contradicts the outcomes");
  }

  @Test
  void rejectsViewOfCancelledAppend() {
    addWrite(20, 2, Kind.APPEND, JobState.CANCELLED);
    history.addEvent(new Event.CatalogRead(22, 23, List.of(1L, 2L)));

    assertViolation("contradicts the outcomes");
  }

  @Test
  void rejectsDuplicateRows() {
    addVersion(22, new AppendedRows(1, 0, 0), new AppendedRows(1, 0, 0));

    assertViolation("duplicate rows");
  }

  @Test
  void rejectsCancelledWriteThatIsVisible() {
    addWrite(20, 2, Kind.REWRITE, JobState.CANCELLED);
    addVersion(22, new AppendedRows(1, 1, 2));

    assertViolation("did not succeed");
  }

  @Test
  void rejectsSuccessfulWriteWithoutEffect() {
    addWrite(20, 2, Kind.REWRITE, JobState.SUCCEEDED);
    addVersion(40, new AppendedRows(1, 0, 0));

    assertViolation("lacks a write");
  }

  @Test
  void acceptsConflictOnlyWithConcurrentRemoval() {
    addWrite(20, 2, Kind.REWRITE, JobState.FAILED);
    history.addEvent(new FileRemoval(10, 11, "OPTIMIZE"));
    assertViolation("no conflicting writer");

    history.addEvent(new FileRemoval(25, 26, "OPTIMIZE"));
    assertThat(new LedgerChecker(history).findViolations()).isEmpty();
  }

  @Test
  void acceptsDeletionButNotReturnOfItsRow() {
    addWrite(20, -1, Kind.DELETE, JobState.SUCCEEDED);
    addVersionAfterDeletion(22);
    assertThat(new LedgerChecker(history).findViolations()).isEmpty();

    addVersion(40, new AppendedRows(1, 0, 0));
    assertViolation("gained rows");
  }

  @Test
  void rejectsDeletionWithoutEffect() {
    addWrite(20, -1, Kind.DELETE, JobState.SUCCEEDED);
    addVersion(40, new AppendedRows(1, 0, 0));

    assertViolation("lacks a write");
  }

  @Test
  void rejectsDeletionOfFurtherRow() {
    addWrite(20, -1, Kind.DELETE, JobState.SUCCEEDED);
    addVersion(22);

    assertViolation("lost rows");
  }

  @Test
  void rejectsCancelledDeletionThatIsVisible() {
    addWrite(20, -1, Kind.DELETE, JobState.CANCELLED);
    addVersionAfterDeletion(22);

    assertViolation("did not succeed");
  }

  @Test
  void rejectsConflictOfCorrectionWithCompactionOfStream() {
    addWrite(20, 2, Kind.UPDATE, JobState.FAILED);
    history.addEvent(new FileRemoval(25, 26, "Keelson OPTIMIZE"));

    assertViolation("no conflicting writer");
  }

  private void addVersionAfterDeletion(long micros) {
    addRead(micros, List.of(new LedgerRow(1, 1, 0, 0).toValues()));
  }

  private void addConcurrentAppendAndRewrite(long rewriteStartMicros) {
    addWrite(20, 2, Kind.APPEND, JobState.SUCCEEDED);
    addWrite(rewriteStartMicros, 3, Kind.REWRITE, JobState.SUCCEEDED);
    addVersion(22, new AppendedRows(1, 0, 0), new AppendedRows(2, 0, 0));
  }

  private void addWrite(long startMicros, long number, Kind kind, JobState state) {
    history.addEvent(new LedgerWrite(startMicros, startMicros + 10, number, kind, false, state));
  }

  private void addVersion(long micros, AppendedRows... appends) {
    List<List<Long>> rows = new ArrayList<>();
    for (AppendedRows append : appends) {
      for (LedgerRow row : LedgerRow.listAppendedRows(append.number())) {
        rows.add(
            new LedgerRow(append.number(), row.id(), append.rewriteCount(), append.rewriteNumber())
                .toValues());
      }
    }
    addRead(micros, rows);
  }

  private void addRead(long micros, List<List<Long>> rows) {
    history.addEvent(new TableRead(micros, micros + 1, "ledger", Content.LEDGER, "", rows));
  }

  private void assertViolation(String expectedText) {
    assertThat(new LedgerChecker(history).findViolations())
        .singleElement()
        .asString()
        .contains(expectedText);
  }

  private record AppendedRows(long number, long rewriteCount, long rewriteNumber) {}
}

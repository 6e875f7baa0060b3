package dev.keelson.master.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import org.junit.jupiter.api.Test;

class PlanBudgetTest {
  private static final long HEAP_BYTES = 240 << 20;

  private final ReplicatedState state = new ReplicatedState();
  private final PlanBudget budget = new PlanBudget(state, HEAP_BYTES);

  @Test
  void runsOnePlanOfAnySizeAndSmallPlansBesideIt() {
    assertThat(budget.reserveJob("huge", HEAP_BYTES, true)).isTrue();
    assertThat(budget.reserveJob("small", PlanBudget.MAX_EXEMPT_BYTES, true)).isTrue();

    assertThatThrownBy(() -> budget.reserveJob("large", 1 << 20, true))
        .hasMessageContaining("--memory allows 62914560");
    budget.releaseJob("huge");
    assertThat(budget.reserveJob("large", 1 << 20, true)).isTrue();
  }

  @Test
  void countsALoggedJobOnceUntilItFinishes() {
    assertThat(budget.reserveJob("first", 4 << 20, true)).isTrue();
    applyRecord(
        LogRecord.newBuilder().setSubmission(Submission.newBuilder().setPlanBytes(4 << 20)));
    assertThat(budget.reserveJob("second", 4 << 20, true)).isTrue();
    budget.releaseJob("first");

    assertThat(budget.reserveJob("third", 4 << 20, true)).isFalse();
    budget.releaseJob("third");
    applyRecord(
        LogRecord.newBuilder().setJobEnd(JobEnd.newBuilder().setOutcome(JobOutcome.CANCELLED)));
    assertThat(budget.reserveJob("third", 4 << 20, true)).isTrue();
  }

  @Test
  void refusesAStreamOnlyForThePlansOfOtherStreams() {
    budget.reserveJob("batch", 9 << 20, true);
    budget.reserveJob("stream", 8 << 20, false);

    assertThatThrownBy(() -> budget.reserveJob("second stream", 4 << 20, false))
        .hasMessageContainingAll("have 8388608", "--memory allows 10485760");
  }

  private void applyRecord(LogRecord.Builder record) {
    state.applyRecord(record.setFormatVersion(2).setJobId("first").build().toByteString());
  }
}

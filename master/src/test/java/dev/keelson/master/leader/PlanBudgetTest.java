package dev.keelson.master.leader;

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
  void acceptsOnePlanOfAnySizeAndSmallPlansBesideIt() {
    budget.reserveJob("huge", HEAP_BYTES);
    budget.reserveJob("small", PlanBudget.MAX_EXEMPT_BYTES);

    assertThatThrownBy(() -> budget.reserveJob("large", 1 << 20))
        .hasMessageContaining("--memory allows 10485760");
    budget.releaseJob("huge");
    budget.reserveJob("large", 1 << 20);
  }

  @Test
  void countsALoggedJobOnceUntilItFinishes() {
    budget.reserveJob("first", 4 << 20);
    applyRecord(
        LogRecord.newBuilder().setSubmission(Submission.newBuilder().setPlanBytes(4 << 20)));
    budget.reserveJob("second", 4 << 20);
    budget.releaseJob("first");

    assertThatThrownBy(() -> budget.reserveJob("third", 4 << 20))
        .hasMessageContaining("have 8388608");
    applyRecord(
        LogRecord.newBuilder().setJobEnd(JobEnd.newBuilder().setOutcome(JobOutcome.CANCELLED)));
    budget.reserveJob("third", 4 << 20);
  }

  private void applyRecord(LogRecord.Builder record) {
    state.applyRecord(record.setFormatVersion(2).setJobId("first").build().toByteString());
  }
}

package dev.keelson.master.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.master.raft.RaftModel.GateVariant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Explores every state of {@link RaftModel}, which calls the real {@link VoteGate}. */
class VoteGateModelTest {
  @ParameterizedTest
  @CsvSource({"3, 3", "5, 2"})
  void gateKeepsRaftSafeWhenADiskIsRolledBack(int memberCount, int maxTerm) {
    RaftModel.Result result =
        new RaftModel(GateVariant.COMPLETE, memberCount, maxTerm).exploreStates();

    assertThat(result.violation()).isEmpty();
    assertThat(result.stateCount()).isGreaterThan(10_000);
    assertThat(result.hasCommitThatNeededRestartedMember()).isTrue();
    assertThat(result.hasCommitDespiteMissingReport()).isEqualTo(memberCount == 5);
  }

  @ParameterizedTest
  @CsvSource({
    "IGNORES_REPORTED_TERMS_IN_VOTES, 3, 3",
    "IGNORES_REPORTED_LOGS_IN_VOTES, 3, 3",
    "ACCEPTS_ALL_APPENDS, 3, 3",
    "ALWAYS_ALLOWS_ONE_MISSING_REPORT, 3, 3",
    "ALWAYS_ALLOWS_ONE_MISSING_REPORT, 5, 2",
    "COUNTS_UNCONFIRMED_VOTES, 5, 2"
  })
  void eachRuleOfTheGateIsNecessary(GateVariant variant, int memberCount, int maxTerm) {
    assertThat(new RaftModel(variant, memberCount, maxTerm).exploreStates().violation())
        .isPresent();
  }
}

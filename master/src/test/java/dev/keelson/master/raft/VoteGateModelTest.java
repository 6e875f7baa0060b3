package dev.keelson.master.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.master.raft.RaftModel.GateVariant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Explores every state of {@link RaftModel}, which calls the real {@link VoteGate}. */
class VoteGateModelTest {
  @Test
  void gateKeepsRaftSafeWhenADiskIsRolledBack() {
    RaftModel.Result result = new RaftModel(GateVariant.COMPLETE).exploreStates();

    assertThat(result.violation()).isEmpty();
    assertThat(result.stateCount()).isGreaterThan(10_000);
    assertThat(result.hasCommitThatNeededRestartedMember()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(value = GateVariant.class, mode = EnumSource.Mode.EXCLUDE, names = "COMPLETE")
  void eachRuleOfTheGateIsNecessary(GateVariant variant) {
    assertThat(new RaftModel(variant).exploreStates().violation()).isPresent();
  }
}

package dev.keelson.master.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CopiedLogTest {
  private static final long NOW_SECONDS = 1_800_000_000;

  @Test
  void laterRestoreOfOneBackupGetsAHigherTerm() {
    long backupTerm = CopiedLog.computeRaisedTerm(7, NOW_SECONDS);
    long termAfterElections = CopiedLog.computeRaisedTerm(backupTerm, NOW_SECONDS + 60) + 10;

    assertThat(CopiedLog.computeRaisedTerm(backupTerm, NOW_SECONDS + 120))
        .isGreaterThan(termAfterElections);
  }

  @Test
  void raisesTermIfTheClockIsBehind() {
    assertThat(CopiedLog.computeRaisedTerm(NOW_SECONDS, 0)).isEqualTo(NOW_SECONDS + 1_000_000);
  }
}

package dev.keelson.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class DeltaFileAuditorTest {
  private static final long SECOND_MICROS = 1_000_000;
  private static final long END_MICROS = 500 * SECOND_MICROS;

  private final DeltaFileAuditor auditor = new DeltaFileAuditor(DeltaFileAuditor.RETENTION);

  @BeforeEach
  void addLog() {
    LongStream.range(0, 500).forEach(second -> auditor.addVersion(second * SECOND_MICROS));
    auditor.addRemoval("expired", SECOND_MICROS);
    auditor.addRemoval("deletable", 400 * SECOND_MICROS);
    auditor.addRemoval("recent", END_MICROS - SECOND_MICROS);
  }

  @Test
  void requiresLiveAndRecentlyRemovedFiles() {
    assertThat(auditor.auditFiles("table", Set.of("live"), Set.of(), END_MICROS).missingUris())
        .containsExactlyInAnyOrder("live", "recent");
  }

  @Test
  void reportsFilesThatSeveralCleanupsHaveLeft() {
    Set<String> storedUris = Set.of("live", "expired", "deletable", "recent");

    assertThat(auditor.auditFiles("table", Set.of("live"), storedUris, END_MICROS).expiredUris())
        .containsExactly("expired");
  }
}

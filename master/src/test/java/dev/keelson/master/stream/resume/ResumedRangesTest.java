package dev.keelson.master.stream.resume;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.protocol.control.StreamCheckpoint;
import org.junit.jupiter.api.Test;

final class ResumedRangesTest {
  /** Held rows have the former layout, so an edit that moves aggregates would exchange them. */
  @Test
  void refusesConversionOfAggregationWithHeldChanges() throws IncompatibleResumeException {
    StreamCheckpoint.Builder checkpoint = StreamCheckpoint.newBuilder();
    checkpoint
        .addOperatorsBuilder()
        .setOperatorId(StoreNames.formatStoreId("aggregate", StoreNames.getInputName(0)));
    checkpoint
        .addOperatorsBuilder()
        .setOperatorId(StoreNames.formatStoreId("aggregate", StoreNames.HELD_CHANGES))
        .addFilesBuilder();
    StreamCheckpoint original = checkpoint.build();
    checkpoint.getOperatorsBuilder(0).addValueConversionsBuilder();

    ResumedRanges.requireUnconvertedHolds(original, original);
    assertThatThrownBy(() -> ResumedRanges.requireUnconvertedHolds(original, checkpoint.build()))
        .hasMessageContaining("only a part of a version");
  }
}

package dev.keelson.worker.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.spi.function.BuiltInScalar;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StageRuntimeTest {
  @ParameterizedTest
  @CsvSource({"0, 0, 4", "0, 2, 2", "5, 0, 0"})
  void selectsKernelsOfPreviousReleaseUntilUpgradeIsActive(
      int jobReleaseNumber, int callReleaseNumber, int expectedReleaseNumber) {
    StageRuntime stage = new StageRuntime(createStage(jobReleaseNumber, callReleaseNumber), null);

    assertThat(stage.getDefinition())
        .isEqualTo(createStage(jobReleaseNumber, expectedReleaseNumber));
  }

  private static StageDefinition createStage(int jobReleaseNumber, int callReleaseNumber) {
    Call.Builder call = Call.newBuilder().setFormerRelease(callReleaseNumber);
    Expression argument = Expression.newBuilder().setCall(call).build();
    StageDefinition.Builder stage = StageDefinition.newBuilder();
    stage.getSettingsBuilder().setReleaseNumber(jobReleaseNumber);
    stage
        .getFragmentBuilder()
        .addNodesBuilder()
        .getProjectBuilder()
        .addProjectionsBuilder()
        .setCall(
            call.setFunctionName(BuiltInScalar.TRY.getPlanName())
                .addArguments(
                    Expression.newBuilder()
                        .setLiteral(Literal.newBuilder().setBytesValue(argument.toByteString())))
                .addArguments(argument));
    return stage.build();
  }
}

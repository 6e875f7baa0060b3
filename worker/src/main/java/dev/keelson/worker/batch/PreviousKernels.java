package dev.keelson.worker.batch;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.keelson.execution.expression.ClosureEvaluator;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.spi.function.Release;
import java.util.List;

/** Gives a batch task the function results of e39a200f, whose workers may run its job too. */
final class PreviousKernels {
  private PreviousKernels() {}

  /**
   * Returns the stage to run, which differs from {@code stage} if its job was planned before
   * protocol version 7 became active. A call that already names a release keeps it.
   */
  static StageDefinition selectKernels(StageDefinition stage) {
    return stage.getSettings().getReleaseNumber() == 0
        ? stage.toBuilder().setFragment((Fragment) rewriteCalls(stage.getFragment())).build()
        : stage;
  }

  private static Message rewriteCalls(Message message) {
    Message.Builder result = message.toBuilder();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (field.getType() == FieldDescriptor.Type.MESSAGE && !field.isMapField()) {
                result.setField(field, rewriteValue(value));
              }
            });
    if (!(result instanceof Call.Builder call)) {
      return result.build();
    }
    if (call.getFormerRelease() == 0) {
      call.setFormerRelease(Release.FOURTH.getNumber());
    }
    return ClosureEvaluator.mapBody(call.build(), body -> (Expression) rewriteCalls(body));
  }

  private static Object rewriteValue(Object value) {
    return value instanceof List<?> elements
        ? elements.stream().map(PreviousKernels::rewriteValue).toList()
        : rewriteCalls((Message) value);
  }
}

package dev.keelson.execution.migration;

import dev.keelson.execution.expression.function.FunctionLibrary;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;

/**
 * Selects the kernel of an earlier release for a call whose results stored stream state contains.
 */
public final class FormerKernels {
  private FormerKernels() {}

  public static Kernel bindFunction(CallSignature call) {
    return switch (call.release()) {
      case FIRST -> FirstReleaseKernels.bindFunction(call);
      case SECOND, THIRD -> ThirdReleaseKernels.bindFunction(call);
      case FOURTH, FIFTH, SIXTH -> FunctionLibrary.bindFunction(call);
    };
  }
}

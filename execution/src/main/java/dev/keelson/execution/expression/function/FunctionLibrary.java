package dev.keelson.execution.expression.function;

import dev.keelson.protocol.plan.Call;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The built-in scalar functions, which {@code docs/functions.md} lists. Each family resolves names
 * with a switch, so a cold JVM links only the kernels that a job calls.
 */
public final class FunctionLibrary {
  private static final List<Function<CallSignature, @Nullable Kernel>> FAMILIES =
      List.of(
          call -> ComparisonFunctions.bindFunction(call),
          call -> ArithmeticFunctions.bindFunction(call),
          call -> CastFunctions.bindFunction(call),
          call -> MathFunctions.bindFunction(call),
          call -> DateTimeFunctions.bindFunction(call),
          call -> SubstringFunctions.bindFunction(call),
          call -> StringFunctions.bindFunction(call),
          call -> PatternFunctions.bindFunction(call),
          call -> EncodingFunctions.bindFunction(call),
          call -> DateTimeConversions.bindFunction(call),
          call -> NestedFunctions.bindFunction(call),
          call -> ArrayFunctions.bindFunction(call),
          call -> ArraySetFunctions.bindFunction(call),
          call -> TextFunctions.bindFunction(call),
          call -> JsonFunctions.bindFunction(call));

  private static final Set<String> NONDETERMINISTIC_NAMES =
      Set.of("rand", "random", "rand_integer", "uuid");

  private FunctionLibrary() {}

  /** Returns whether equal arguments give equal results. User code is assumed not to. */
  public static boolean isDeterministic(Call call) {
    return call.getClassName().isEmpty()
        && !NONDETERMINISTIC_NAMES.contains(call.getFunctionName());
  }

  public static Kernel bindFunction(CallSignature call) {
    for (Function<CallSignature, @Nullable Kernel> family : FAMILIES) {
      Kernel kernel = family.apply(call);
      if (kernel != null) {
        return kernel;
      }
    }
    throw call.createUnsupportedError();
  }

  public static Kernel bindUserFunction(CallSignature call, String className, ClassLoader loader) {
    return new UserFunction(UserFunction.loadClass(className, loader)).bindFunction(call);
  }
}

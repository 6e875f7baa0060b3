package dev.keelson.execution.expression.function;

import dev.keelson.execution.expression.function.arithmetic.ArithmeticFunctions;
import dev.keelson.execution.expression.function.cast.CastFunctions;
import dev.keelson.execution.expression.function.comparison.ComparisonFunctions;
import dev.keelson.execution.expression.function.datetime.DateTimeConversions;
import dev.keelson.execution.expression.function.datetime.DateTimeFunctions;
import dev.keelson.execution.expression.function.json.JsonFunctions;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.math.MathFunctions;
import dev.keelson.execution.expression.function.nested.ArrayFunctions;
import dev.keelson.execution.expression.function.nested.ArraySetFunctions;
import dev.keelson.execution.expression.function.nested.NestedFunctions;
import dev.keelson.execution.expression.function.text.EncodingFunctions;
import dev.keelson.execution.expression.function.text.PatternFunctions;
import dev.keelson.execution.expression.function.text.StringFunctions;
import dev.keelson.execution.expression.function.text.SubstringFunctions;
import dev.keelson.execution.expression.function.text.TextFunctions;
import dev.keelson.execution.expression.function.trino.TrinoFunctions;
import dev.keelson.protocol.plan.Call;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionProperty;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The kernels of the functions of {@link BuiltInScalar}. Each family selects its kernels with a
 * switch, so a cold JVM links only the kernels that a job calls.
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
          call -> JsonFunctions.bindFunction(call),
          call -> TrinoFunctions.bindFunction(call));

  private FunctionLibrary() {}

  /** Returns whether equal arguments give equal results. User code is assumed not to. */
  public static boolean isDeterministic(Call call) {
    return call.getClassName().isEmpty()
        && !BuiltInScalar.getFunction(call).hasProperty(FunctionProperty.NONDETERMINISTIC);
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

  public static Kernel bindUserFunction(Call call, CallSignature signature, ClassLoader loader) {
    return new UserFunction(UserFunction.loadClass(call.getClassName(), loader))
        .bindFunction(call.getFunctionName(), signature);
  }
}

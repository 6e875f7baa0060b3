package dev.keelson.planner.expression;

import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionProperty;
import java.util.Locale;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;

/** The Calcite operator of a scalar function whose signature the registry declares. */
final class LibraryFunction extends SqlFunction {
  private final BuiltInScalar function;

  LibraryFunction(String name, BuiltInScalar function) {
    super(
        name.toUpperCase(Locale.ROOT),
        SqlKind.OTHER_FUNCTION,
        Signatures.createInference(function.getDeclaration()),
        null,
        Signatures.createCountChecker(function.getDeclaration()),
        // The parser gives a call of DATE_TRUNC this category, and resolution requires a match.
        function == BuiltInScalar.DATE_TRUNC
            ? SqlFunctionCategory.TIMEDATE
            : SqlFunctionCategory.SYSTEM);
    this.function = function;
  }

  @Override
  public boolean isDeterministic() {
    return !function.hasProperty(FunctionProperty.NONDETERMINISTIC);
  }
}

package dev.keelson.spi.function;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Finds functions by their names in SQL and in plans. */
final class FunctionIndex<F extends BuiltInFunction> {
  private final Map<String, F> functionsBySqlName = new HashMap<>();
  private final Map<String, F> functionsByPlanName = new HashMap<>();
  private final F defaultFunction;

  FunctionIndex(F[] functions, F defaultFunction) {
    this.defaultFunction = defaultFunction;
    for (F function : functions) {
      for (String name : function.getSqlNames()) {
        putUnique(functionsBySqlName, name, function);
      }
      putUnique(functionsByPlanName, function.getPlanName(), function);
      // A stored plan may have the alias that its script used.
      for (String alias : function.getDeclaration().getAliases()) {
        putUnique(functionsByPlanName, alias, function);
      }
    }
  }

  private static <F> void putUnique(Map<String, F> functions, String name, F function) {
    F previous = functions.put(name, function);
    if (previous != null && !previous.equals(function)) {
      throw new IllegalStateException(
          "%s and %s both have the name %s".formatted(previous, function, name));
    }
  }

  F getBySqlName(String name) {
    return functionsBySqlName.getOrDefault(name.toLowerCase(Locale.ROOT), defaultFunction);
  }

  /** A call with a {@code className} is user-defined, whatever its name. */
  F getByPlanName(String name, String className) {
    return className.isEmpty()
        ? functionsByPlanName.getOrDefault(name, defaultFunction)
        : defaultFunction;
  }
}

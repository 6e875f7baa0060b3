package dev.keelson.spi.function;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** An entry of the function registry. */
public sealed interface BuiltInFunction permits BuiltInScalar, BuiltInAggregate {
  String name();

  FunctionDeclaration getDeclaration();

  /** Returns the name in plans. Plans are stored, so the meaning of a name never changes. */
  default String getPlanName() {
    String planName = getDeclaration().getPlanName();
    return planName == null ? name().toLowerCase(Locale.ROOT) : planName;
  }

  /** Returns the lower-case names by which SQL reaches the function. */
  default List<String> getSqlNames() {
    List<String> names = new ArrayList<>();
    if (getDeclaration().getSyntax() != FunctionDeclaration.Syntax.INTERNAL) {
      names.add(name().toLowerCase(Locale.ROOT));
      names.addAll(getDeclaration().getAliases());
    }
    return names;
  }

  default boolean hasProperty(FunctionProperty property) {
    return getDeclaration().getProperties().contains(property);
  }
}

package dev.keelson.spi.function;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names, the signature and the properties of a built-in function. Only the initializers of the
 * registry's constants modify a declaration.
 */
public final class FunctionDeclaration {
  /** How SQL reaches a function. */
  public enum Syntax {
    /** A call by name, which the declared signature types. */
    CALL,
    /** An operator or a construct of the SQL standard, which the validator types. */
    STANDARD,
    /** Only the planner creates calls. */
    INTERNAL
  }

  private final Syntax syntax;
  private final ResultType resultType;
  private final List<ParameterType> parameterTypes;
  private int minArgumentCount;
  private int maxArgumentCount;
  private List<String> aliases = List.of();
  private List<FunctionProperty> properties = List.of();
  private @Nullable String planName;

  private FunctionDeclaration(
      Syntax syntax, ResultType resultType, ParameterType... parameterTypes) {
    this.syntax = syntax;
    this.resultType = resultType;
    this.parameterTypes = List.of(parameterTypes);
    this.minArgumentCount = parameterTypes.length;
    this.maxArgumentCount = parameterTypes.length;
  }

  static FunctionDeclaration declareCall(ResultType resultType, ParameterType... parameterTypes) {
    return new FunctionDeclaration(Syntax.CALL, resultType, parameterTypes);
  }

  static FunctionDeclaration declareStandard() {
    return new FunctionDeclaration(Syntax.STANDARD, ResultType.COMMON);
  }

  static FunctionDeclaration declareInternal() {
    return new FunctionDeclaration(Syntax.INTERNAL, ResultType.COMMON);
  }

  FunctionDeclaration makeLastOptional() {
    minArgumentCount--;
    return this;
  }

  FunctionDeclaration makeVariadic() {
    maxArgumentCount = Integer.MAX_VALUE;
    return this;
  }

  FunctionDeclaration setAliases(String... names) {
    aliases = List.of(names);
    return this;
  }

  FunctionDeclaration setProperties(FunctionProperty... values) {
    properties = List.of(values);
    return this;
  }

  /** Sets the name in plans, which is otherwise the constant's name in lower case. */
  FunctionDeclaration setPlanName(String name) {
    planName = name;
    return this;
  }

  public Syntax getSyntax() {
    return syntax;
  }

  /** Only a function with the syntax {@code CALL} has a result type and parameter types. */
  public ResultType getResultType() {
    return resultType;
  }

  public ParameterType getParameterType(int argumentIndex) {
    return parameterTypes.get(Math.min(argumentIndex, parameterTypes.size() - 1));
  }

  public int getMinArgumentCount() {
    return minArgumentCount;
  }

  public int getMaxArgumentCount() {
    return maxArgumentCount;
  }

  List<String> getAliases() {
    return aliases;
  }

  List<FunctionProperty> getProperties() {
    return properties;
  }

  @Nullable String getPlanName() {
    return planName;
  }
}

package dev.keelson.planner.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.keelson.parser.SyntaxNodes;
import dev.keelson.parser.query.QueryParser;
import dev.keelson.spi.function.SqlVersions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlUnknownLiteral;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Expands the functions of {@code function_aliases.txt} in a syntax tree. */
public final class FunctionAliases {
  /**
   * The clauses that may follow a call. The first operand of each is the call or another clause.
   */
  public static final Set<SqlKind> CLAUSE_KINDS =
      Set.of(
          SqlKind.OVER,
          SqlKind.FILTER,
          SqlKind.WITHIN_GROUP,
          SqlKind.WITHIN_DISTINCT,
          SqlKind.IGNORE_NULLS,
          SqlKind.RESPECT_NULLS);

  /** The parameters are null if the alias only renames the function. */
  private record Alias(
      String name,
      @Nullable List<String> parameters,
      boolean isWindow,
      boolean isInitial,
      String definition) {
    boolean matchesArguments(List<SqlNode> arguments) {
      List<String> expected = parameters;
      return expected == null
          || (expected.size() == arguments.size()
              && IntStream.range(0, arguments.size())
                  .allMatch(index -> matchesArgument(expected.get(index), arguments.get(index))));
    }

    private static boolean matchesArgument(String parameter, SqlNode argument) {
      return parameter.startsWith("$")
          || (argument instanceof SqlLiteral && parameter.equalsIgnoreCase(argument.toString()));
    }
  }

  private static final Pattern LINE =
      Pattern.compile("(\\w+)(?:\\((.*?)\\))?( OVER)?( INITIAL)? => (.*)");
  private static final String AGGREGATE_MACRO = "$aggregate";
  private static final Map<String, List<Alias>> ALIASES = readAliases();

  /** The call with its clauses, and without them. */
  private final SqlCall syntax;

  private final SqlCall function;

  private FunctionAliases(SqlCall syntax) {
    this.syntax = syntax;
    this.function = removeClauses(syntax);
  }

  public static SqlCall removeClauses(SqlCall call) {
    return call.isA(CLAUSE_KINDS) ? removeClauses(call.operand(0)) : call;
  }

  private static Map<String, List<Alias>> readAliases() {
    try {
      return Resources.readLines(
              Resources.getResource(FunctionAliases.class, "function_aliases.txt"), UTF_8)
          .stream()
          .map(LINE::matcher)
          .filter(Matcher::matches)
          .map(
              line ->
                  new Alias(
                      line.group(1),
                      line.group(2) == null
                          ? null
                          : Splitter.on(", ").omitEmptyStrings().splitToList(line.group(2)),
                      line.group(3) != null,
                      line.group(4) != null,
                      line.group(5)))
          .collect(Collectors.groupingBy(Alias::name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static boolean isAlias(String name) {
    return ALIASES.containsKey(name.toLowerCase(Locale.ROOT));
  }

  /**
   * Returns the definition of {@code call}, which may have clauses, if its function is an alias.
   */
  public static Optional<SqlNode> expandCall(SqlCall call, int sqlVersion) {
    SqlCall function = removeClauses(call);
    return ALIASES
        .getOrDefault(function.getOperator().getName().toLowerCase(Locale.ROOT), List.of())
        .stream()
        .filter(alias -> !alias.isInitial() || sqlVersion <= SqlVersions.INITIAL)
        .filter(alias -> !alias.isWindow() || call.getKind() == SqlKind.OVER)
        .filter(alias -> alias.matchesArguments(function.getOperandList()))
        .findFirst()
        .flatMap(alias -> new FunctionAliases(call).expandAlias(alias));
  }

  /** Returns {@code replacement} with the DISTINCT and the clauses of {@code call}. */
  public static SqlCall replaceFunction(SqlCall call, SqlCall replacement) {
    return addClauses(call, new FunctionAliases(call).addQuantifier(replacement));
  }

  /** A scalar definition does not match a call that has DISTINCT or a clause. */
  private Optional<SqlNode> expandAlias(Alias alias) {
    if (alias.parameters() == null) {
      return Optional.of(
          addClauses(
              syntax,
              addQuantifier(
                  SyntaxNodes.createCall(
                      alias.definition(),
                      function.getParserPosition(),
                      function.getOperandList()))));
    }
    boolean hasModifiers = syntax.isA(CLAUSE_KINDS) || function.getFunctionQuantifier() != null;
    return hasModifiers && !alias.definition().contains(AGGREGATE_MACRO)
        ? Optional.empty()
        : Optional.of(instantiateTemplate(QueryParser.parseExpression(alias.definition())));
  }

  /** Substitutes the arguments, and gives every other node the position of the call. */
  private SqlNode instantiateTemplate(SqlNode template) {
    SqlParserPos position = function.getParserPosition();
    return switch (template) {
      case SqlIdentifier parameter -> getArgument(parameter.getSimple());
      case SqlIntervalQualifier unit when unit.timeFrameName != null ->
          QueryParser.parseTimeUnit(getArgument(unit.timeFrameName).toString());
      case SqlCase choice ->
          new SqlCase(
              position,
              null,
              (SqlNodeList) instantiateTemplate(choice.getWhenOperands()),
              (SqlNodeList) instantiateTemplate(choice.getThenOperands()),
              instantiateTemplate(Objects.requireNonNull(choice.getElseOperand())));
      case SqlNodeList list ->
          new SqlNodeList(list.stream().map(this::instantiateTemplate).toList(), position);
      case SqlCall call when call.getOperator().getName().equals(AGGREGATE_MACRO) ->
          addClauses(syntax, addQuantifier((SqlCall) instantiateTemplate(call.operand(0))));
      case SqlCall call ->
          call.getOperator()
              .createCall(
                  position, call.getOperandList().stream().map(this::instantiateTemplate).toList());
      case SqlUnknownLiteral literal ->
          SqlLiteral.createUnknown(literal.tag, literal.getValue(), position);
      default -> template.clone(position);
    };
  }

  private SqlNode getArgument(String parameter) {
    return function.operand(Integer.parseInt(parameter.substring(1)) - 1);
  }

  private SqlCall addQuantifier(SqlCall definition) {
    SqlCall call = removeClauses(definition);
    return addClauses(
        definition,
        call.getOperator()
            .createCall(
                function.getFunctionQuantifier(), call.getParserPosition(), call.getOperandList()));
  }

  /** Returns {@code call} inside the clauses that {@code source} has. */
  private static SqlCall addClauses(SqlCall source, SqlCall call) {
    if (!source.isA(CLAUSE_KINDS)) {
      return call;
    }
    List<SqlNode> operands = new ArrayList<>(source.getOperandList());
    operands.set(0, addClauses(source.operand(0), call));
    return source.getOperator().createCall(source.getParserPosition(), operands);
  }
}

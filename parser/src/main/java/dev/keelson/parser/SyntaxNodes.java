package dev.keelson.parser;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Builds syntax tree nodes. A dialect's spelling of a standard construct gets the standard node.
 */
public final class SyntaxNodes {
  private static final Pattern FRACTIONAL_FIELD = Pattern.compile("(?i)EPOCH|(MILLI)?SECONDS?");

  private static final Pattern CANONICAL_DATETIME =
      Pattern.compile(
          "([12]\\d{3}-\\d\\d-\\d\\d)? ?(([01]\\d|2[0-3]):[0-5]\\d:[0-5]\\d(\\.\\d{1,6})?)?");
  private static final Pattern LONG_UNICODE_ESCAPE = Pattern.compile("(?is)U&'.*\\\\[+-]");

  private SyntaxNodes() {}

  /**
   * Calcite gives an escape string another character set, and refuses to combine it with other
   * text.
   */
  public static SqlNode removeCharset(SqlNode literal) {
    return switch (literal) {
      case SqlCharStringLiteral text ->
          SqlLiteral.createCharString(text.getValueAs(String.class), text.getParserPosition());
      case SqlCall chain ->
          chain
              .getOperator()
              .createCall(
                  chain.getParserPosition(),
                  chain.getOperandList().stream().map(SyntaxNodes::removeCharset).toList());
      default -> literal;
    };
  }

  public static boolean isStar(SqlNode node) {
    return node instanceof SqlIdentifier identifier && identifier.isStar();
  }

  public static boolean isSingleQuery(SqlNodeList nodes) {
    return nodes.size() == 1 && nodes.getFirst().isA(SqlKind.QUERY);
  }

  public static SqlCall createCall(
      String functionName, SqlParserPos position, List<SqlNode> arguments) {
    return SyntaxOperators.createFunction(functionName, position).createCall(position, arguments);
  }

  /**
   * Joins {@code terms}, in their order, with the associative {@code operator}. The tree is
   * balanced, because Calcite recurses over it before it flattens it.
   */
  public static SqlNode combineTerms(SqlOperator operator, List<SqlNode> terms) {
    if (terms.size() == 1) {
      return terms.getFirst();
    }
    int middleIndex = Math.ceilDiv(terms.size(), 2);
    SqlNode left = combineTerms(operator, terms.subList(0, middleIndex));
    SqlNode right = combineTerms(operator, terms.subList(middleIndex, terms.size()));
    return operator.createCall(right.getParserPosition(), left, right);
  }

  /** Returns {@code node AS alias (columns)}, or {@code node} if {@code alias} is null. */
  public static SqlNode addAlias(
      SqlNode node, @Nullable SqlIdentifier alias, List<SqlNode> columns) {
    if (alias == null) {
      return node;
    }
    List<SqlNode> operands = new ArrayList<>(List.of(node, alias));
    operands.addAll(columns);
    return SqlStdOperatorTable.AS.createCall(node.getParserPosition(), operands);
  }

  /** Returns {@code prefix.name}. */
  public static SqlIdentifier appendName(SqlIdentifier prefix, SqlIdentifier name) {
    List<String> names = new ArrayList<>(prefix.names);
    List<SqlParserPos> positions = new ArrayList<>();
    names.forEach(_ -> positions.add(prefix.getComponentParserPosition(positions.size())));
    names.add(name.names.getFirst());
    positions.add(name.getParserPosition());
    return new SqlIdentifier(names, null, SqlParserPos.sum(positions), positions);
  }

  /** Returns {@code SELECT items FROM from WHERE condition}. */
  public static SqlSelect createSelect(
      SqlParserPos position,
      List<SqlNode> items,
      @Nullable SqlNode from,
      @Nullable SqlNode condition) {
    return new SqlSelect(
        position,
        null,
        new SqlNodeList(items, position),
        from,
        condition,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  /** Calcite takes a literal such as {@code 100.} as an integer, but it is a DECIMAL. */
  public static SqlNode applyTrailingPoint(SqlNode number, String literalText) {
    if (!literalText.endsWith(".")) {
      return number;
    }
    SqlParserPos position = number.getParserPosition();
    int precision = ((SqlLiteral) number).getValueAs(BigDecimal.class).precision();
    return createCast(
        number, new SqlBasicTypeNameSpec(SqlTypeName.DECIMAL, precision, 0, position));
  }

  public static SqlNode createCast(SqlNode value, SqlBasicTypeNameSpec type) {
    SqlParserPos position = value.getParserPosition();
    return SqlStdOperatorTable.CAST.createCall(
        position, value, new SqlDataTypeSpec(type, position));
  }

  /** A negative number is one literal, so the least INT has the type INT. No literal is -0E0. */
  public static SqlNode createNegation(SqlParserPos position, SqlNode value) {
    return value instanceof SqlNumericLiteral number
            && (number.isExact() || number.getValueAs(Double.class) != 0)
        ? SqlLiteral.createNegative(number, position.plus(value.getParserPosition()))
        : SqlStdOperatorTable.UNARY_MINUS.createCall(position, value);
  }

  /**
   * Calcite misreads some texts, such as a year with five digits, so only the canonical format
   * becomes a literal. Any other becomes a cast, which the engine evaluates.
   */
  public static SqlNode createTypedLiteral(SqlParserPos position, SqlTypeName type, String text) {
    boolean hasZone = SqlTypeName.TZ_TYPES.contains(type);
    if (!hasZone && CANONICAL_DATETIME.matcher(text).matches()) {
      return SqlLiteral.createUnknown(type.name(), text, position);
    }
    SqlTypeName target = hasZone ? SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE : type;
    return createCast(
        SqlLiteral.createCharString(text, position), new SqlBasicTypeNameSpec(target, position));
  }

  /** Calcite would read the sign and three digits of a six-digit escape as a four-digit one. */
  public static void refuseLongUnicodeEscape(String literalText, int line, int column) {
    if (LONG_UNICODE_ESCAPE.matcher(literalText).lookingAt()) {
      throw SyntaxException.createUnsupported(
          new SqlParserPos(line, column), "A Unicode escape with six digits");
    }
  }

  /** Calcite's EXTRACT is always an integer, so a field with a fraction uses DATE_PART. */
  public static SqlNode createExtract(
      SqlParserPos position, SqlIntervalQualifier unit, String unitText, SqlNode value) {
    if (unitText.equalsIgnoreCase("DAYOFWEEK")) {
      return SyntaxOperators.EXTRACT_DAY_OF_WEEK.createCall(position, unit, value);
    }
    String field = unit.timeFrameName == null ? unit.timeUnitRange.name() : unit.timeFrameName;
    return FRACTIONAL_FIELD.matcher(field).matches()
        ? createCall(
            "DATE_PART", position, List.of(SqlLiteral.createCharString(field, position), value))
        : SqlStdOperatorTable.EXTRACT.createCall(position, unit, value);
  }

  /** A field's name is its alias, its column's name, or {@code col1} and so on. */
  public static SqlNode createStruct(SqlParserPos position, List<SqlNode> fields) {
    List<SqlNode> arguments = new ArrayList<>();
    for (int index = 0; index < fields.size(); index++) {
      SqlNode field = fields.get(index);
      String name = Objects.requireNonNullElse(SqlValidatorUtil.alias(field), "col" + (index + 1));
      arguments.add(SqlLiteral.createCharString(name, position));
      arguments.add(SqlUtil.stripAs(field));
    }
    return createCall("NAMED_STRUCT", position, arguments);
  }

  /** Converts a RANGE frame to GROUPS. Without offsets, the two have the same rows. */
  public static SqlWindow toGroupsFrame(SqlWindow window) {
    if (window.getOrderList().isEmpty() && window.getRefName() == null) {
      throw new SyntaxException(window.getParserPosition(), "A GROUPS frame needs an ORDER BY");
    }
    for (SqlNode bound : Arrays.asList(window.getLowerBound(), window.getUpperBound())) {
      if (bound instanceof SqlCall offsetBound) {
        offsetBound.setOperand(
            0,
            SyntaxOperators.PEER_GROUPS.createCall(
                bound.getParserPosition(), offsetBound.getOperandList()));
      }
    }
    return window;
  }

  /**
   * Returns {@code left, right}. If {@code right} is a chain of joins, then {@code left} joins the
   * chain's first table wherever that gives the same rows, so that the joins can read its columns.
   */
  public static SqlNode createCommaJoin(SqlParserPos position, SqlNode left, SqlNode right) {
    if (right instanceof SqlJoin join
        && !join.getJoinType().generatesNullsOnLeft()
        && !join.isNatural()
        && join.getConditionType() != JoinConditionType.USING) {
      join.setLeft(createCommaJoin(position, left, join.getLeft()));
      return join;
    }
    return createJoin(position, left, JoinType.COMMA, right, null);
  }

  public static SqlNode createLateralView(
      SqlParserPos position,
      SqlNode left,
      boolean isOuter,
      SqlNode collection,
      @Nullable SqlIdentifier alias,
      List<SqlNode> columns) {
    String defaultName = "$view %d:%d".formatted(position.getLineNum(), position.getColumnNum());
    SqlNode elements =
        addAlias(
            (columns.size() == 1 ? SyntaxOperators.EXPLODE : SqlStdOperatorTable.UNNEST)
                .createCall(position, collection),
            alias == null ? new SqlIdentifier(defaultName, position) : alias,
            columns);
    return isOuter
        ? createJoin(
            position, left, JoinType.LEFT, elements, SqlLiteral.createBoolean(true, position))
        : createJoin(position, left, JoinType.CROSS, elements, null);
  }

  /** {@code condition} is that of ON, or the column list of USING. */
  public static SqlJoin createJoin(
      SqlParserPos position,
      SqlNode left,
      JoinType type,
      SqlNode right,
      @Nullable SqlNode condition) {
    JoinConditionType conditionType =
        switch (condition) {
          case null -> JoinConditionType.NONE;
          case SqlNodeList _ -> JoinConditionType.USING;
          default -> JoinConditionType.ON;
        };
    return new SqlJoin(
        position,
        left,
        SqlLiteral.createBoolean(false, position),
        type.symbol(position),
        right,
        conditionType.symbol(position),
        condition);
  }
}

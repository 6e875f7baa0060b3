package dev.keelson.planner.binder;

import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.DataType;
import dev.keelson.planner.expression.Convertlets;
import dev.keelson.planner.expression.ExactRexBuilder;
import dev.keelson.planner.expression.ImplicitCasts;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.script.TypeAliases;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.config.CalciteConnectionProperty;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.SqlTableFunction;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.SqlConformance;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql.validate.SqlDelegatingConformance;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.jspecify.annotations.Nullable;

/**
 * Has Calcite resolve the functions, derive the types and add the implicit casts of a scalar
 * expression. The leaves of that expression are literals and {@link BoundValue}s, so Calcite
 * resolves no column and sees no subquery.
 */
final class ScalarConverter {
  static final ExactRexBuilder BUILDER = new ExactRexBuilder();
  static final RelDataType BOOLEAN = TypeMapping.toCalciteType(DataType.BOOLEAN);

  private static final SqlConformance CONFORMANCE =
      new SqlDelegatingConformance(SqlConformanceEnum.LENIENT) {
        @Override
        public boolean shouldConvertRaggedUnionTypesToVarying() {
          return true;
        }

        // Allows a cast between BOOLEAN and a number.
        @Override
        public boolean allowLenientCoercion() {
          return true;
        }
      };
  private static final SqlValidator.Config VALIDATOR_CONFIG =
      SqlValidator.Config.DEFAULT
          .withConformance(CONFORMANCE)
          .withCallRewrite(false)
          .withTypeCoercionFactory(ImplicitCasts::new);
  private static final SqlToRelConverter.Config CONVERTER_CONFIG =
      SqlToRelConverter.config().withExpand(false).withInSubQueryThreshold(Integer.MAX_VALUE);
  private static final CalciteConnectionConfig READER_CONFIG =
      CalciteConnectionConfig.DEFAULT.set(CalciteConnectionProperty.CASE_SENSITIVE, "false");

  private static final class Validator extends SqlValidatorImpl {
    Validator(SqlOperatorTable operators, CalciteCatalogReader reader) {
      super(operators, reader, TypeMapping.TYPE_FACTORY, VALIDATOR_CONFIG);
    }

    /** An untyped NULL gets {@code expectedType}. */
    SqlNode validateScalar(SqlNode expression, RelDataType expectedType) {
      SqlNode node = performUnconditionalRewrites(expression, false);
      inferUnknownTypes(expectedType, getEmptyScope(), node);
      node.validateExpr(this, getEmptyScope());
      return node;
    }

    RelDataType deriveCallType(SqlCall call) {
      SqlNode node = performUnconditionalRewrites(call, false);
      inferUnknownTypes(getUnknownType(), getEmptyScope(), node);
      return deriveType(getEmptyScope(), node);
    }

    @Override
    public RelDataType deriveType(SqlValidatorScope scope, SqlNode node) {
      Cancellation.checkInterrupt();
      return node instanceof BoundValue bound
          ? bound.getValue().getType()
          : super.deriveType(scope, node);
    }

    @Override
    public @Nullable RelDataType getValidatedNodeTypeIfKnown(SqlNode node) {
      return node instanceof BoundValue bound
          ? bound.getValue().getType()
          : super.getValidatedNodeTypeIfKnown(node);
    }
  }

  private final Validator validator;
  private final SqlToRelConverter converter;

  ScalarConverter(SqlOperatorTable operators, int sqlVersion) {
    CalciteSchema schema = CalciteSchema.createRootSchema(false, false);
    TypeAliases.TYPES_BY_NAME.forEach(
        (name, type) -> schema.add(name, _ -> TypeMapping.toCalciteType(type)));
    CalciteCatalogReader reader =
        new CalciteCatalogReader(schema, List.of(), TypeMapping.TYPE_FACTORY, READER_CONFIG);
    RelOptCluster cluster =
        RelOptCluster.create(new HepPlanner(HepProgram.builder().build()), BUILDER);
    this.validator = new Validator(operators, reader);
    this.converter =
        new SqlToRelConverter(
            null, validator, reader, cluster, new Convertlets(sqlVersion), CONVERTER_CONFIG) {
          @Override
          protected @Nullable RexNode convertExtendedExpression(
              SqlNode node, Blackboard blackboard) {
            Cancellation.checkInterrupt();
            return node instanceof BoundValue bound ? bound.getValue() : null;
          }
        };
  }

  static RelDataType toNullable(RelDataType type) {
    return type.isNullable()
        ? type
        : TypeMapping.TYPE_FACTORY.createTypeWithNullability(type, true);
  }

  static RexNode castValue(RexNode value, RelDataType type) {
    return toNullable(value.getType()).equals(type)
        ? value
        : BUILDER.createImplicitCast(SqlParserPos.ZERO, type, value);
  }

  static RexNode selectField(RexNode row, SqlIdentifier name) {
    List<RelDataTypeField> fields =
        row.getType().isStruct() ? row.getType().getFieldList() : List.of();
    List<RelDataTypeField> matches =
        fields.stream().filter(field -> field.getName().equals(name.getSimple())).toList();
    if (matches.isEmpty()) {
      matches =
          fields.stream()
              .filter(field -> field.getName().equalsIgnoreCase(name.getSimple()))
              .toList();
    }
    if (matches.size() > 1) {
      throw new BindException(
          name,
          "Field '%s' is ambiguous in type %s"
              .formatted(name, TypeMapping.toDataType(row.getType())));
    }
    if (matches.isEmpty()) {
      throw new BindException(
          name, "Type %s has no field '%s'".formatted(TypeMapping.toDataType(row.getType()), name));
    }
    return BUILDER.makeFieldAccess(row, matches.getFirst().getIndex());
  }

  RexNode convertExpression(SqlNode expression) {
    return expression instanceof BoundValue bound
        ? bound.getValue()
        : converter.convertExpression(
            validator.validateScalar(expression, validator.getUnknownType()));
  }

  RexNode convertCondition(SqlNode condition, String clause) {
    RexNode value = converter.convertExpression(validator.validateScalar(condition, BOOLEAN));
    if (!SqlTypeUtil.isBoolean(value.getType())) {
      throw new BindException(
          condition,
          "The condition of %s has type %s; expected BOOLEAN"
              .formatted(clause, TypeMapping.toDataType(value.getType())));
    }
    return value;
  }

  /** Applies {@code operator} to values that are already bound. */
  RexNode convertCall(SqlOperator operator, SqlParserPos position, List<RexNode> operands) {
    return convertExpression(
        operator.createCall(
            position, operands.stream().map(value -> new BoundValue(value, position)).toList()));
  }

  /** Parses a literal whose type the parser leaves open, such as {@code DATE '2020-01-01'}. */
  SqlNode resolveLiteral(SqlLiteral literal) {
    return validator.resolveLiteral(literal);
  }

  /** Resolves the function of {@code call} and casts its arguments, both in place. */
  RelDataType deriveCallType(SqlCall call) {
    return toNullable(validator.deriveCallType(call));
  }

  /** Returns the columns of a table function whose {@code call} has been converted. */
  RelDataType deriveRowType(SqlTableFunction function, SqlCall call) {
    return Objects.requireNonNull(
        function
            .getRowTypeInference()
            .inferReturnType(new SqlCallBinding(validator, validator.getEmptyScope(), call)));
  }

  /** Returns whether {@code operator} is, or is the name of, an aggregate or window function. */
  boolean isAggregate(SqlOperator operator) {
    List<SqlOperator> candidates = new ArrayList<>(List.of(operator));
    if (operator instanceof SqlUnresolvedFunction function) {
      validator
          .getOperatorTable()
          .lookupOperatorOverloads(
              function.getNameAsId(),
              function.getFunctionType(),
              SqlSyntax.FUNCTION,
              candidates,
              validator.getCatalogReader().nameMatcher());
    }
    return candidates.stream().anyMatch(SqlOperator::isAggregator);
  }

  /** Returns the type of a column that has values of all {@code types}, as in a UNION. */
  RelDataType findCommonType(List<RelDataType> types, SqlNode position) {
    List<RelDataType> distinctTypes =
        types.stream().map(ScalarConverter::toNullable).distinct().toList();
    RelDataType type =
        distinctTypes.size() == 1
            ? distinctTypes.getFirst()
            : TypeMapping.TYPE_FACTORY.leastRestrictive(distinctTypes);

    if (type == null) {
      throw new BindException(
          position,
          "The types %s have no common type"
              .formatted(distinctTypes.stream().map(TypeMapping::toDataType).toList()));
    }
    return toNullable(type);
  }
}

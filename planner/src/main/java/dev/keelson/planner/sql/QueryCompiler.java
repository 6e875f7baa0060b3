package dev.keelson.planner.sql;

import com.google.common.base.Throwables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.expression.Convertlets;
import dev.keelson.planner.expression.ImplicitCasts;
import dev.keelson.planner.expression.LibraryAggregates;
import dev.keelson.planner.expression.RexTranslator;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Recursions;
import dev.keelson.planner.script.QueryText;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.config.NullCollation;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.metadata.DefaultRelMetadataProvider;
import org.apache.calcite.rel.metadata.ProxyingMetadataHandlerProvider;
import org.apache.calcite.rel.metadata.RelMetadataQuery;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.apache.calcite.sql.validate.SqlConformance;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql.validate.SqlDelegatingConformance;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.apache.calcite.sql2rel.SqlToRelConverter;

/**
 * Compiles one query to logical nodes. Calcite parses, validates and converts it to relational
 * algebra; none of its rewrite rules run.
 */
public final class QueryCompiler {
  private static final Pattern CALCITE_POSITION = Pattern.compile(" at line \\d+, column \\d+");
  private static final SqlConformance CONFORMANCE =
      new SqlDelegatingConformance(SqlConformanceEnum.LENIENT) {
        @Override
        public boolean shouldConvertRaggedUnionTypesToVarying() {
          return true;
        }

        @Override
        public SelectAliasLookup isSelectAlias() {
          return SelectAliasLookup.UNSUPPORTED;
        }

        // Allows a cast between BOOLEAN and a number.
        @Override
        public boolean allowLenientCoercion() {
          return true;
        }

        @Override
        public boolean isNonStrictGroupBy() {
          return false;
        }
      };
  private static final SqlParser.Config PARSER_CONFIG =
      SqlParser.config()
          .withParserFactory(SqlBabelParserImpl.FACTORY)
          .withConformance(CONFORMANCE)
          .withUnquotedCasing(Casing.UNCHANGED)
          .withCaseSensitive(false);
  private static final SqlValidator.Config VALIDATOR_CONFIG =
      SqlValidator.Config.DEFAULT
          .withConformance(CONFORMANCE)
          .withIdentifierExpansion(true)
          .withCallRewrite(false)
          .withTypeCoercionFactory(ImplicitCasts::new)
          .withDefaultNullCollation(NullCollation.HIGH);
  private static final SqlToRelConverter.Config CONVERTER_CONFIG =
      SqlToRelConverter.config()
          .withExpand(false)
          .withRemoveSortInSubQuery(false)
          .withDecorrelationEnabled(false)
          .withInSubQueryThreshold(Integer.MAX_VALUE)
          .withRelBuilderConfigTransform(
              config ->
                  config
                      .withSimplify(false)
                      .withSimplifyValues(false)
                      .withBloat(-1)
                      .withPruneInputOfAggregate(false)
                      .withAggregateUnique(true));

  private final QueryText query;
  private final RexTranslator expressions;

  private QueryCompiler(QueryText query, RexTranslator expressions) {
    this.query = query;
    this.expressions = expressions;
  }

  /** Compiles {@code query}. Its new nodes get {@code name}. */
  public static Relation.View compileQuery(
      QueryText query, String name, Catalog catalog, long submissionTimeMicros) {
    QueryCompiler compiler =
        new QueryCompiler(
            query, new RexTranslator(query, submissionTimeMicros, catalog.getUserClassLoader()));
    try {
      SqlNode parsedQuery = SqlParser.create(query.getSql(), PARSER_CONFIG).parseQuery();
      MarkerSyntax.rewriteMarkers(parsedQuery, catalog.getOperators());
      SemiJoinSyntax.rewriteJoins(parsedQuery);
      WindowFilterSyntax.rewriteFilters(parsedQuery);
      return compiler.compileWithViews(parsedQuery, name, catalog);
    } catch (SqlParseException | RuntimeException | AssertionError | StackOverflowError e) {
      throw compiler.translateError(e);
    }
  }

  /** Plans the items of an outermost WITH as views, because Calcite would copy them per use. */
  private Relation.View compileWithViews(SqlNode node, String name, Catalog catalog) {
    SqlNode body = node instanceof SqlOrderBy orderBy ? orderBy.query : node;
    if (!(body instanceof SqlWith with)) {
      return compileNode(node, name, catalog);
    }
    Catalog scope = catalog.copyCatalog();
    for (SqlNode element : with.withList) {
      SqlWithItem item = (SqlWithItem) element;
      String itemName = item.name.getSimple();
      scope.putRelation(
          itemName,
          isRecursive(item)
              ? compileRecursion(item, scope)
              : renameColumns(compileWithViews(item.query, itemName, scope), item));
    }
    return compileWithViews(
        node instanceof SqlOrderBy orderBy
            ? new SqlOrderBy(
                node.getParserPosition(),
                with.body,
                orderBy.orderList,
                orderBy.offset,
                orderBy.fetch)
            : with.body,
        name,
        scope);
  }

  /** Under WITH RECURSIVE, an item is recursive only if it names itself. */
  private static boolean isRecursive(SqlWithItem item) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    if (item.recursive.booleanValue()
        && item.query instanceof SqlCall union
        && union.getKind() == SqlKind.UNION) {
      union
          .operand(1)
          .accept(
              new SqlBasicVisitor<Boolean>() {
                @Override
                public Boolean visit(SqlIdentifier identifier) {
                  return names.add(identifier.names.getFirst());
                }
              });
    }
    return names.contains(item.name.getSimple());
  }

  /** The first operand of the union determines the types, as in PostgreSQL. */
  private Relation.View compileRecursion(SqlWithItem item, Catalog catalog) {
    SqlCall union = (SqlCall) item.query;
    String name = item.name.getSimple();
    Relation.View anchor = renameColumns(compileWithViews(union.operand(0), name, catalog), item);
    long recursionId = catalog.allocateRecursionId();
    List<TypeDescriptor> types = anchor.node().getTypes();
    LogicalNode newRows = Recursions.createParameter(recursionId, Recursions.NEW_ROWS, types);
    Catalog scope = catalog.copyCatalog();
    scope.putRelation(name, new Relation.View(anchor.columns(), newRows));
    Relation.View step = compileWithViews(union.operand(1), name, scope);
    if (!new LogicalPlan(List.of(step.node())).listNodes().contains(newRows)) {
      throw createError(
          ErrorCode.INVALID_SQL,
          item,
          "%s is the name of a recursive query, and of a column or an alias in it".formatted(name));
    }
    List<Expression> values = step.node().getColumns();
    if (values.size() != types.size()
        || !IntStream.range(0, types.size())
            .allMatch(
                index ->
                    Coercions.isAssignable(
                        step.columns().get(index).type(), anchor.columns().get(index).type()))) {
      throw createError(
          ErrorCode.INVALID_SQL,
          item,
          "The second part of %s has the columns %s; expected the types of %s"
              .formatted(name, step.columns(), anchor.columns()));
    }
    values.replaceAll(value -> Expressions.createCast(value, types.get(value.getColumnIndex())));
    LogicalNode stepRows = step.node().addProject(values);
    boolean isDistinct = !((SqlSetOperator) union.getOperator()).isAll();
    LogicalNode rows = Recursions.createRecursion(recursionId, anchor.node(), stepRows, isDistinct);
    return new Relation.View(anchor.columns(), rows.setName(name));
  }

  private Relation.View renameColumns(Relation.View view, SqlWithItem item) {
    SqlNodeList columnList = item.columnList;
    if (columnList == null) {
      return view;
    }
    List<String> names = SqlIdentifier.simpleNames(columnList);
    return expressions.reportErrors(item.getParserPosition(), () -> view.renameColumns(names));
  }

  private Relation.View compileNode(SqlNode node, String name, Catalog catalog) {
    CalciteCatalogReader reader = catalog.createReader();
    SqlValidator validator =
        SqlValidatorUtil.newValidator(
            catalog.getOperators(), reader, TypeMapping.TYPE_FACTORY, VALIDATOR_CONFIG);
    LibraryAggregates.rebindPercentiles(node);
    SqlNode validatedNode = validator.validate(WindowTableFunctions.rewriteSessionKeys(node));
    RelOptCluster cluster =
        RelOptCluster.create(
            new HepPlanner(HepProgram.builder().build()), new RexBuilder(TypeMapping.TYPE_FACTORY));
    // The default provider compiles Java source for each kind of metadata on first use.
    cluster.setMetadataQuerySupplier(
        () ->
            new RelMetadataQuery(
                new ProxyingMetadataHandlerProvider(DefaultRelMetadataProvider.INSTANCE)));
    RelRoot root =
        new SqlToRelConverter(null, validator, reader, cluster, new Convertlets(), CONVERTER_CONFIG)
            .convertQuery(validatedNode, false, true);

    RelTranslator translator = new RelTranslator(catalog, expressions);
    LogicalNode output = translator.translateRelation(root.rel, Domain.createEmpty());
    List<Field> fields = TypeMapping.toFields(root.rel.getRowType());
    List<Field> columns = new ArrayList<>();
    root.fields.forEach((index, label) -> columns.add(new Field(label, fields.get(index).type())));
    output = output.selectColumns(root.fields.leftList());
    translator.nameNodes(output, name);
    return new Relation.View(columns, output);
  }

  private KeelsonException translateError(Throwable error) {
    for (Throwable cause : Throwables.getCausalChain(error)) {
      if (cause instanceof StackOverflowError) {
        return query.createError(
            ErrorCode.LIMIT_EXCEEDED, 0, 0, "The query is nested too deeply", null);
      }
      if (cause instanceof KeelsonException e) {
        return e instanceof SqlException
                || e.getErrorCode().getCategory() != ErrorCode.Category.REQUEST
            ? e
            : query.createError(e.getErrorCode(), 0, 0, e.getMessage(), e);
      }
    }
    String message = String.valueOf(Throwables.getRootCause(error).getMessage());
    String reason = CALCITE_POSITION.matcher(message.lines().findFirst().orElse("")).replaceAll("");
    return switch (error) {
      case SqlParseException e -> {
        SqlParserPos position = e.getPos() == null ? SqlParserPos.ZERO : e.getPos();
        yield query.createError(
            ErrorCode.SYNTAX_ERROR, position.getLineNum(), position.getColumnNum(), reason, e);
      }
      case CalciteContextException e ->
          query.createError(ErrorCode.INVALID_SQL, e.getPosLine(), e.getPosColumn(), reason, e);
      default ->
          query.createError(
              ErrorCode.UNSUPPORTED, 0, 0, "The query cannot be planned: " + reason, error);
    };
  }

  private SqlException createError(ErrorCode errorCode, SqlNode node, String reason) {
    SqlParserPos position = node.getParserPosition();
    return query.createError(
        errorCode, position.getLineNum(), position.getColumnNum(), reason, null);
  }
}

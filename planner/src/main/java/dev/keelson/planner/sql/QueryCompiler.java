package dev.keelson.planner.sql;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.parser.SyntaxException;
import dev.keelson.parser.query.QueryParser;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.binder.BindException;
import dev.keelson.planner.binder.BoundQuery;
import dev.keelson.planner.binder.QueryBinder;
import dev.keelson.planner.dialect.TrinoSession;
import dev.keelson.planner.expression.ExpansionLimit;
import dev.keelson.planner.expression.RexTranslator;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.script.QueryText;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Compiles one query: it parses the text, binds the syntax tree, and translates the result to
 * logical nodes.
 */
public final class QueryCompiler {
  private final QueryText query;

  private QueryCompiler(QueryText query) {
    this.query = query;
  }

  /** Compiles {@code query}. Its new nodes get {@code name}. */
  public static Relation.View compileQuery(
      QueryText writtenQuery,
      String name,
      ScriptScope scriptScope,
      long submissionTimeMicros,
      StreamFindings streamFindings) {
    Optional<TrinoSession> dialect = scriptScope.findDialect();
    QueryText query =
        dialect.map(session -> session.rewriteQuery(writtenQuery)).orElse(writtenQuery);
    List<SqlCall> currentTimeCalls = new ArrayList<>();
    RexTranslator expressions =
        new RexTranslator(
            query,
            () -> {
              scriptScope.markCurrentTimeRead();
              return submissionTimeMicros;
            },
            scriptScope.getUserClassLoader(),
            scriptScope.getRules());
    RelTranslator translator = new RelTranslator(scriptScope, expressions);
    try {
      BoundQuery bound =
          QueryBinder.bindStatement(
              parseQuery(query, dialect.isPresent()), scriptScope, currentTimeCalls::add);
      if (!currentTimeCalls.isEmpty()) {
        streamFindings.errors.add(
            new QueryCompiler(query).createCurrentTimeError(currentTimeCalls.getFirst()));
      }
      LogicalNode node =
          dialect.isPresent()
              ? dialect
                  .get()
                  .translateQuery(
                      bound.relation(),
                      scan -> describeScan(scan, scriptScope),
                      relation -> translator.translateQuery(relation, name))
              : translator.translateQuery(bound.relation(), name);
      streamFindings.mixesTextWithNumbers |= expressions.mixesTextWithNumbers();
      List<RelDataType> types = bound.columns().stream().map(column -> column.getType()).toList();
      dialect.ifPresent(session -> session.recordOutput(types));
      return new Relation.View(
          bound.columns().stream()
              .map(column -> new Field(column.name(), TypeMapping.toDataType(column.getType())))
              .toList(),
          node,
          dialect.isPresent() ? types : List.of());
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      throw new QueryCompiler(query).translateError(e);
    }
  }

  private static List<TrinoSession.ScanInput> describeScan(
      BoundRelation.Scan scan, ScriptScope scope) {
    Relation latest = scope.findRelation(scan.name()).orElseThrow();
    if (latest instanceof AliasedRows rows) {
      return Nodes.concatenate(
          List.of(describeColumns(rows.node().getColumnCount(), Optional.empty())),
          Lists.transform(
              rows.aliases(), alias -> describeColumns(alias.columns().size(), alias.query())));
    }
    return List.of(
        describeColumns(
            scan.version().map(latest::getVersion).orElse(latest).getColumns().size(),
            latest instanceof Relation.View view ? Optional.of(view) : Optional.empty()));
  }

  private static TrinoSession.ScanInput describeColumns(
      int columnCount, Optional<Relation.View> query) {
    return new TrinoSession.ScanInput(
        columnCount, query.filter(view -> !view.dialectTypes().isEmpty()).map(Relation.View::node));
  }

  /** The caller keeps no reference to the tree, which is then garbage during the translation. */
  private static SqlNode parseQuery(QueryText query, boolean hasTrinoDialect) {
    SqlNode syntax =
        hasTrinoDialect
            ? QueryParser.parseTrinoQuery(query.getSql())
            : QueryParser.parseQuery(query.getSql());
    ExpansionLimit.checkQuery(syntax);
    return syntax;
  }

  private SqlException createCurrentTimeError(SqlCall call) {
    SqlParserPos position = call.getParserPosition();
    return query.createError(
        ErrorCode.UNSUPPORTED,
        position.getLineNum(),
        position.getColumnNum(),
        "A stream job has no processing time, so it cannot use %s; use the event's time or a literal"
            .formatted(call.getOperator().getName()),
        null);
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
    String reason = message.lines().findFirst().orElse("");
    return switch (error) {
      case SyntaxException e ->
          createError(
              e.isUnsupportedFeature() ? ErrorCode.UNSUPPORTED : ErrorCode.SYNTAX_ERROR,
              e.getPosition(),
              e);
      case BindException e -> createError(e.getErrorCode(), e.getPosition(), e);
      case CalciteContextException e ->
          query.createError(ErrorCode.INVALID_SQL, e.getPosLine(), e.getPosColumn(), reason, e);
      default ->
          query.createError(
              ErrorCode.UNSUPPORTED, 0, 0, "The query cannot be planned: " + reason, error);
    };
  }

  private SqlException createError(ErrorCode errorCode, SqlParserPos position, Exception cause) {
    return query.createError(
        errorCode,
        position.getLineNum(),
        position.getColumnNum(),
        String.valueOf(cause.getMessage()),
        cause);
  }
}

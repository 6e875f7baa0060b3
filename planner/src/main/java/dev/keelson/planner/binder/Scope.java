package dev.keelson.planner.binder;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Resolves the names in one clause: among the clause's own columns, and then in the outer queries.
 *
 * @param aliases the outputs of the select list, if the clause may read them
 * @param hidesAlias whether an input column takes precedence over an alias of the same name
 * @param aliasHidesOuterColumn whether an alias takes precedence over a column of an outer query
 */
record Scope(
    QueryContext context,
    Namespace namespace,
    NamedWindows windows,
    List<Column> aliases,
    Predicate<Column> hidesAlias,
    boolean aliasHidesOuterColumn) {
  /** Returns the scope of ORDER BY and QUALIFY, which follow the select list. */
  Scope preferAliases(List<Column> outputs) {
    return new Scope(context, namespace, windows, outputs, _ -> false, true);
  }

  /** Returns a scope in which a name that is valid in standard SQL never refers to an alias. */
  Scope addAliases(List<Column> outputs, Predicate<Column> inputHidesAlias) {
    return new Scope(context, namespace, windows, outputs, inputHidesAlias, false);
  }

  Scope addWindows(NamedWindows definitions) {
    return new Scope(context, namespace, definitions, aliases, hidesAlias, aliasHidesOuterColumn);
  }

  /** Returns the context of a query that is nested in this clause. */
  QueryContext createInnerContext() {
    return createInnerContext(new Parameters(context.parameters()));
  }

  QueryContext createInnerContext(Parameters parameters) {
    return createInnerContext(parameters, context.randomCalls());
  }

  QueryContext createInnerContext(Parameters parameters, List<SqlParserPos> randomCalls) {
    return new QueryContext(
        context.environment(),
        context.converter(),
        context.currentTimeCalls(),
        this,
        parameters,
        context.commonTables(),
        randomCalls);
  }

  /**
   * In {@code a.b}, {@code a} is a table if there is one with that column, or else a ROW column.
   */
  RexNode resolveName(SqlIdentifier name) {
    return Stream.of(Lookup.values())
        .filter(lookup -> lookup.qualifierLength < name.names.size())
        .flatMap(lookup -> findValue(name, lookup).stream())
        .findFirst()
        .orElseThrow(() -> Column.createNotFoundError(name));
  }

  /** The meanings of a name, in the order in which each is tried on all enclosing scopes. */
  private enum Lookup {
    CATALOG_QUALIFIED_COLUMN(3),
    SCHEMA_QUALIFIED_COLUMN(2),
    QUALIFIED_COLUMN(1),
    COLUMN(0),
    COLUMN_OR_ALIAS(0);

    /** The number of leading parts that name a table. */
    final int qualifierLength;

    Lookup(int qualifierLength) {
      this.qualifierLength = qualifierLength;
    }
  }

  private Optional<RexNode> findValue(SqlIdentifier name, Lookup lookup) {
    boolean isQualified = lookup.qualifierLength > 0;
    Optional<Column> column =
        isQualified
            ? findQualifiedColumn(name, lookup.qualifierLength)
            : findColumn(name.getComponent(0), lookup);
    if (column.isEmpty()) {
      if (isQualified && namespace.findTable(name, lookup.qualifierLength).isPresent()) {
        // A table hides an outer table with its name, also for the columns that it lacks.
        return Optional.empty();
      }
      return Optional.ofNullable(context.outerScope())
          .flatMap(outerScope -> outerScope.findValue(name, lookup))
          .map(context.parameters()::addParameter);
    }
    RexNode value = ColumnReference.attachIdentifier(column.get().value(), name);
    for (int index = lookup.qualifierLength + 1; index < name.names.size(); index++) {
      value = ScalarConverter.selectField(value, name.getComponent(index));
    }
    return Optional.of(value);
  }

  private Optional<Column> findQualifiedColumn(SqlIdentifier name, int qualifierLength) {
    return namespace
        .findTable(name, qualifierLength)
        .flatMap(table -> Column.findColumn(table.columns(), name.getComponent(qualifierLength)));
  }

  private Optional<Column> findColumn(SqlIdentifier name, Lookup lookup) {
    List<Column> inputs =
        namespace.columns().stream().filter(column -> column.hasName(name.getSimple())).toList();
    if (inputs.isEmpty() && lookup == Lookup.COLUMN && !aliasHidesOuterColumn) {
      return Optional.empty();
    }
    return inputs.size() == 1 && hidesAlias.test(inputs.getFirst())
        ? Optional.of(inputs.getFirst())
        : Column.findColumn(aliases, name).or(() -> Column.findColumn(inputs, name));
  }
}

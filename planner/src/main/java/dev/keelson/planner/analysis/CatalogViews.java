package dev.keelson.planner.analysis;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.script.QueryText;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.sql.ScriptScope.LocalNames;
import dev.keelson.planner.write.ColumnAssignment;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.ViewDefinition;
import dev.keelson.spi.option.CommonOptions;
import dev.keelson.spi.option.SqlDialect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.calcite.sql.SqlUtil;

/** Stores views in the catalog, and compiles each of them once for a script. */
final class CatalogViews {

  private static final int MAX_DEPTH = 64;

  private final ScriptAnalysis analysis;
  private final CatalogEditor editor;
  private final Map<TableName, View> viewsByName = new HashMap<>();
  private final SetMultimap<TableName, TableName> readersByInput = HashMultimap.create();

  /** The views that are being compiled, each because the previous one reads it. */
  private final List<TableName> openNames = new ArrayList<>();

  CatalogViews(ScriptAnalysis analysis, CatalogEditor editor) {
    this.analysis = analysis;
    this.editor = editor;
  }

  void createView(TableName name, Statement.CreateView statement) {
    if (!Declarations.acceptCatalogName(
        editor, name, CatalogEntry.Kind.VIEW, getPolicyForName(statement))) {
      return;
    }
    CatalogDefinition.Builder definition = CatalogDefinition.newBuilder();
    var _ = defineView(name, statement, definition);
    boolean isRepeated =
        editor
            .findEntry(name)
            .flatMap(editor::findDefinition)
            .map(CatalogDefinition::getView)
            .equals(Optional.of(definition.getView()));
    if (!(isRepeated && analysis.getRequest().resume().isPresent())
        && Declarations.acceptCatalogName(
            editor, name, CatalogEntry.Kind.VIEW, statement.conflictPolicy())) {
      editor.putDefinition(
          CatalogEntries.createEntry(name, CatalogEntry.Kind.VIEW).build(), definition.build());
    }
  }

  /**
   * Adds the query and the comment of {@code statement} to {@code definition}, and returns the
   * view's rows.
   */
  View defineView(
      TableName name, Statement.CreateView statement, CatalogDefinition.Builder definition) {
    String schemaName = analysis.getScope().getSchemaName();
    invalidateReaders(name);
    View query = compileQuery(name, statement.query(), schemaName, LocalNames.REFUSED);
    View rows = ColumnAssignment.nameColumns(statement.subject(), statement.columnNames(), query);
    statement.comment().ifPresent(definition::setComment);
    definition
        .getViewBuilder()
        .setSql(statement.query().getSql().strip())
        .setDialect(analysis.getScope().getDialect().getName())
        .setDefaultSchemaName(schemaName)
        .addAllColumns(TypeCodec.encodeFields(rows.columns()))
        .addAllQueryColumnNames(Lists.transform(query.columns(), Field::name));
    return rows;
  }

  void clearCompiledViews() {
    viewsByName.clear();
  }

  /** A script that resumes a stream job may repeat the definitions of its first run. */
  private Statement.ConflictPolicy getPolicyForName(Statement.CreateView statement) {
    return analysis.getRequest().resume().isPresent()
            && statement.conflictPolicy() == Statement.ConflictPolicy.FAIL
        ? Statement.ConflictPolicy.REPLACE
        : statement.conflictPolicy();
  }

  void recordRead(TableName name) {
    if (!openNames.isEmpty()) {
      readersByInput.put(name, openNames.getLast());
    }
  }

  /** Makes the views that read {@code name}, directly or not, see its next definition. */
  void invalidateReaders(TableName name) {
    viewsByName.remove(name);
    analysis.getScope().invalidateDependentViews(name.toString());
    readersByInput.removeAll(name).forEach(this::invalidateReaders);
  }

  View resolveView(CatalogEntry entry) {
    TableName name = TableName.ofEntry(entry);
    if (viewsByName.get(name) instanceof View known) {
      return known;
    }
    ViewDefinition definition = editor.readDefinition(entry).getView();
    SqlDialect dialect =
        CommonOptions.DIALECT
            .parser()
            .parseText(definition.getDialect())
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.UNSUPPORTED,
                        "View %s has the dialect '%s'; expected %s"
                            .formatted(
                                name,
                                definition.getDialect(),
                                CommonOptions.DIALECT.parser().expectation())));
    try {
      View view =
          selectColumns(
              definition,
              analysis
                  .getScope()
                  .compileInDialect(
                      dialect,
                      () ->
                          compileQuery(
                              name,
                              QueryText.restoreQuery(definition.getSql(), analysis.getPosition()),
                              definition.getDefaultSchemaName(),
                              LocalNames.HIDDEN)));
      viewsByName.put(name, view);
      return view;
    } catch (SqlException e) {
      throw new KeelsonException(
          e.getErrorCode(), "Cannot read view %s: %s".formatted(name, e.getReason()));
    }
  }

  View compileSystemView(TableName name, String sql) {
    if (viewsByName.get(name) instanceof View known) {
      return known;
    }
    View view =
        analysis
            .getScope()
            .compileInDialect(
                SqlDialect.KEELSON,
                () ->
                    compileQuery(
                        name,
                        QueryText.restoreQuery(sql, analysis.getPosition()),
                        "",
                        LocalNames.HIDDEN));
    viewsByName.put(name, view);
    return view;
  }

  private View compileQuery(
      TableName name, QueryText query, String schemaName, LocalNames localNames) {
    if (openNames.contains(name)) {
      throw new KeelsonException(ErrorCode.INVALID_SQL, "View %s reads itself".formatted(name));
    }
    if (openNames.size() == MAX_DEPTH) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED, "Views are nested more than %d deep".formatted(MAX_DEPTH));
    }
    openNames.add(name);
    try {
      return analysis
          .getScope()
          .compileView(
              schemaName,
              localNames,
              () -> new QueryAnalyzer(analysis).compileQuery(query, name.toString()));
    } finally {
      openNames.removeLast();
    }
  }

  /** A view keeps its columns if a table that it reads with {@code *} gets more. */
  private View selectColumns(ViewDefinition definition, View query) {
    List<String> names = Lists.transform(query.columns(), Field::name);
    List<Integer> indexes =
        names.equals(definition.getQueryColumnNamesList())
            ? Nodes.listRange(0, names.size())
            : definition.getQueryColumnNamesList().stream()
                .map(name -> findColumn(names, name, definition))
                .toList();
    return new View(
            indexes.stream().map(query.columns()::get).toList(),
            query.node().selectColumns(indexes),
            query.dialectTypes().isEmpty()
                ? List.of()
                : indexes.stream().map(query.dialectTypes()::get).toList())
        .renameColumns(Lists.transform(definition.getColumnsList(), FieldDescriptor::getName));
  }

  private int findColumn(List<String> names, String name, ViewDefinition definition) {
    List<Integer> matches =
        Nodes.listRange(0, names.size()).stream()
            .filter(index -> names.get(index).equalsIgnoreCase(name))
            .toList();
    // The name of an unnamed expression has its position, which has changed.
    if (matches.size() != 1
        || SqlUtil.isGeneratedAlias(name)
        || definition.getQueryColumnNamesList().stream().filter(name::equalsIgnoreCase).count()
            > 1) {
      throw analysis
          .getPosition()
          .createError(
              ErrorCode.SCHEMA_MISMATCH,
              "Its query now has the columns %s, which do not identify column %s; replace the view"
                  .formatted(names, name));
    }
    return matches.getFirst();
  }
}

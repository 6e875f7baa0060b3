package dev.keelson.planner.script;

import dev.keelson.protocol.plan.CatalogEntry.Kind;
import java.util.Optional;

/** A statement that returns a description of the catalog. */
public sealed interface MetadataQuery extends Statement {
  /** {@code SHOW CATALOGS}. */
  record ShowCatalogs(Token subject, Optional<LikePattern> pattern) implements MetadataQuery {}

  /** {@code SHOW SCHEMAS [FROM catalog]}. */
  record ShowSchemas(Token subject, Optional<Token> catalog, Optional<LikePattern> pattern)
      implements MetadataQuery {}

  /** {@code SHOW TABLES}, which includes views, or {@code SHOW VIEWS}. */
  record ShowTables(
      Token subject, boolean showsOnlyViews, Optional<Token> schema, Optional<LikePattern> pattern)
      implements MetadataQuery {}

  /** {@code DESCRIBE subject} or {@code SHOW COLUMNS FROM subject}. */
  record ShowColumns(Token subject) implements MetadataQuery {}

  /** {@code DESCRIBE OUTPUT IMMEDIATE statement}. Only a query has an output. */
  record DescribeOutput(Token subject, Optional<QueryText> query) implements MetadataQuery {}

  /** {@code SHOW CREATE kind subject}. */
  record ShowCreate(Token subject, Kind kind) implements MetadataQuery {}

  /** {@code SHOW GRANTS [ON SCHEMA schema]}. */
  record ShowGrants(Token subject, Optional<Token> schema) implements MetadataQuery {}

  /** {@code LIKE 'text' [ESCAPE 'escape']}. */
  record LikePattern(Token text, Optional<Token> escape) {}
}

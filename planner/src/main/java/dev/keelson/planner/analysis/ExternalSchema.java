package dev.keelson.planner.analysis;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.spi.ExternalCatalog;

/**
 * A schema of another system's catalog, which need not exist. {@code name} lacks the catalog's
 * name.
 */
record ExternalSchema(String catalogName, ExternalCatalog catalog, String name) {
  String getQualifiedName() {
    return catalogName + "." + name;
  }

  void requireExistence() {
    if (!catalog.hasSchema(name)) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, "Schema '%s' not found".formatted(getQualifiedName()));
    }
  }
}

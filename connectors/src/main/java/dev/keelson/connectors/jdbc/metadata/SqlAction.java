package dev.keelson.connectors.jdbc.metadata;

import java.sql.SQLException;

/** A step that may execute statements. */
@FunctionalInterface
public interface SqlAction {
  void execute() throws SQLException;
}

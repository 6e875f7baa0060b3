package dev.keelson.spi;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.protocol.plan.TableCommand;
import java.util.List;
import java.util.Optional;

/** The properties of {@link TableCommand}s. */
public final class TableCommands {
  /**
   * The only column of a scan with planned commands. Its values are opaque outside the connector.
   */
  public static final Field WORK_COLUMN = new Field("$work", DataType.VARBINARY);

  /** The commands of one commit all have the same group. */
  public enum Group {
    /** Changes columns or properties, and no file. */
    ALTER,
    RESTORE,
    /** Changes files, and no row. */
    MAINTENANCE
  }

  private TableCommands() {}

  public static Group getGroup(TableCommand command) {
    return switch (command.getKindCase()) {
      case ADD_COLUMN, RENAME_COLUMN, DROP_COLUMN, SET_PROPERTY -> Group.ALTER;
      case RESTORED_VERSION -> Group.RESTORE;
      case OPTIMIZE, VACUUM -> Group.MAINTENANCE;
      case KIND_NOT_SET ->
          throw new IllegalArgumentException(
              "The sink has a command that this release does not know");
    };
  }

  /**
   * Returns whether one commit can apply {@code command} after {@code earlierCommands}, of which
   * there must be some.
   */
  public static boolean canFollow(List<TableCommand> earlierCommands, TableCommand command) {
    return !earlierCommands.isEmpty()
        && earlierCommands.stream()
            .allMatch(
                earlier ->
                    getGroup(earlier) == getGroup(command)
                        && (getGroup(command) == Group.ALTER
                            || earlier.getKindCase() != command.getKindCase()));
  }

  public static Optional<TableCommand.Vacuum> findVacuum(List<TableCommand> commands) {
    return commands.stream()
        .filter(TableCommand::hasVacuum)
        .map(TableCommand::getVacuum)
        .findFirst();
  }
}

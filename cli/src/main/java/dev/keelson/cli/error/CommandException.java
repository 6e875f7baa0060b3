package dev.keelson.cli.error;

import dev.keelson.api.client.ClientException;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Ends a command with a message and an exit status. */
public final class CommandException extends RuntimeException {
  public static final int FAILURE_STATUS = 1;
  public static final int USAGE_STATUS = 2;
  public static final int OUTCOME_UNKNOWN_STATUS =
      ClientException.Kind.OUTCOME_UNKNOWN.getExitStatus();
  private static final long serialVersionUID = 1;

  private final int exitStatus;

  private CommandException(int exitStatus, @Nullable String message) {
    super(message);
    this.exitStatus = exitStatus;
  }

  public static CommandException createFailure(String message) {
    return new CommandException(FAILURE_STATUS, message);
  }

  public static CommandException createUsageError(String message) {
    return new CommandException(USAGE_STATUS, message);
  }

  public static CommandException createUnknownOutcome(String message) {
    return new CommandException(OUTCOME_UNKNOWN_STATUS, message);
  }

  public static CommandException createOutputFailure() {
    return createFailure(
        "Cannot write to standard output; the disk may be full or the pipe closed");
  }

  /** Returns the message and exit status with which a command reports {@code exception}. */
  public static CommandException translate(Throwable exception) {
    return switch (exception) {
      case CommandException e -> e;
      case ClientException e -> new CommandException(e.getKind().getExitStatus(), e.getMessage());
      case KeelsonException e ->
          new CommandException(
              e.getErrorCode().getCategory() == ErrorCode.Category.REQUEST
                  ? USAGE_STATUS
                  : FAILURE_STATUS,
              e.getMessage());
      case IllegalArgumentException e -> new CommandException(USAGE_STATUS, e.getMessage());
      case UncheckedIOException e when e.getCause() != null -> translate(e.getCause());
      case CompletionException e when e.getCause() != null -> translate(e.getCause());
      case ExecutionException e when e.getCause() != null -> translate(e.getCause());
      case NoSuchFileException e -> createUsageError(e.getFile() + ": no such file or directory");
      case AccessDeniedException e -> createFailure(e.getFile() + ": permission denied");
      case FileAlreadyExistsException e ->
          createFailure(e.getFile() + ": a file with this name exists");
      case IOException e when e.getMessage() != null -> createFailure(e.getMessage());
      default -> createFailure(exception + " (--debug prints the stack trace)");
    };
  }

  public int getExitStatus() {
    return exitStatus;
  }
}

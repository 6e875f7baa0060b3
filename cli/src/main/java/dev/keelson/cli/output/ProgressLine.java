package dev.keelson.cli.output;

import dev.keelson.api.client.JobStatus;
import java.io.PrintWriter;
import java.util.function.Consumer;

/** Shows a job's progress on one line that it rewrites. Shows nothing without a terminal. */
public final class ProgressLine implements Consumer<JobStatus>, AutoCloseable {
  private static final String ERASE_LINE = "\r\u001b[K";
  private static final String DISABLE_WRAPPING = "\u001b[?7l";
  private static final String ENABLE_WRAPPING = "\u001b[?7h";

  private final PrintWriter errorOutput;

  // bin/keelson sets the property, because Java cannot test whether standard error is a terminal.
  private final boolean isEnabled = Boolean.getBoolean("keelson.terminal");

  public ProgressLine(PrintWriter errorOutput) {
    this.errorOutput = errorOutput;
  }

  @Override
  public void accept(JobStatus job) {
    replaceLine(DISABLE_WRAPPING + JobReport.formatProgress(job) + ENABLE_WRAPPING);
  }

  @Override
  public void close() {
    eraseLine();
  }

  public void eraseLine() {
    replaceLine("");
  }

  private void replaceLine(String text) {
    if (isEnabled) {
      errorOutput.print(ERASE_LINE + text);
      errorOutput.flush();
    }
  }
}

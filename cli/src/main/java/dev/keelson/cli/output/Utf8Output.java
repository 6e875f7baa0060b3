package dev.keelson.cli.output;

import dev.keelson.cli.error.CommandException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/** A writer that also takes encoded text, which need not be decoded and encoded again. */
public final class Utf8Output extends PrintWriter {
  private final PrintStream stream;

  public Utf8Output(PrintStream stream) {
    super(stream, false, StandardCharsets.UTF_8);
    this.stream = stream;
  }

  /** Writes {@code text}, which has whole characters, and throws if {@code output} has failed. */
  public static void writeText(PrintWriter output, byte[] text) {
    if (output instanceof Utf8Output encoded) {
      encoded.flush();
      encoded.stream.write(text, 0, text.length);
    } else {
      output.write(new String(text, StandardCharsets.UTF_8));
    }
    if (output.checkError()) {
      throw CommandException.createOutputFailure();
    }
  }
}

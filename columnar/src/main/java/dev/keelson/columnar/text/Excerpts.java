package dev.keelson.columnar.text;

/** Shortens the input that an error message quotes. */
public final class Excerpts {
  private static final int MAX_LENGTH = 60;

  private Excerpts() {}

  public static String getExcerpt(String text) {
    return text.length() > MAX_LENGTH ? text.substring(0, MAX_LENGTH) + "..." : text;
  }
}

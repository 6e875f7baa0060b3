package dev.keelson.execution.expression.function.text;

/**
 * A string that limits how often it is read, which ends a regular expression's exponential search.
 */
final class MeteredText implements CharSequence {
  private static final long BASE_READ_COUNT = 100_000_000;
  private static final long READS_PER_CHARACTER = 100;

  /** The string was read more often than the limit allows. */
  static final class ExhaustedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final String text;
  private long remainingReadCount;

  MeteredText(String text) {
    this.text = text;
    this.remainingReadCount = BASE_READ_COUNT + READS_PER_CHARACTER * text.length();
  }

  @Override
  public char charAt(int index) {
    if (--remainingReadCount < 0) {
      throw new ExhaustedException();
    }
    return text.charAt(index);
  }

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return text.substring(start, end);
  }

  @Override
  public String toString() {
    return text;
  }
}

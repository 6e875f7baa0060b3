package dev.keelson.formats.csv;

import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.formats.text.TextInput;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * Finds the first record at or after a byte offset, although a line break may be inside quotes.
 *
 * <p>After a line break, the text is either at the start of a record or inside a quoted field. Both
 * hypotheses are followed from a line break before the offset, until they agree or one meets a
 * syntax error or the record limit. Only text before the offset rules one out, so the true one is
 * ruled out only if an earlier split fails. If both remain, the search starts further back.
 */
final class CsvBoundaries {
  private static final long FIRST_LOOKBACK_BYTES = 16 * 1024;

  private final CsvDialect dialect;
  private final LongFunction<TextInput> opener;
  private final long firstRecordPosition;

  private enum State {
    RECORD_START,
    AFTER_CARRIAGE_RETURN,
    FIELD_START,
    UNQUOTED,
    QUOTED,
    AFTER_ESCAPE,
    AFTER_QUOTE,
    INVALID
  }

  private final class Hypothesis {
    private State state;
    private long recordLength;

    Hypothesis(State state) {
      this.state = state;
    }

    void consumeBytes(byte[] bytes, int start, int end) {
      if ((state == State.QUOTED && dialect.escape() == CsvDialect.NO_QUOTE)
          || state == State.INVALID) {
        int quote = ByteSearch.findByte(bytes, start, end, dialect.quote());
        recordLength += quote - start;
        start = quote;
      }
      for (int offset = start;
          offset < end && recordLength <= CsvDialect.MAX_RECORD_BYTES && state != State.INVALID;
          offset++) {
        state = getNextState(state, bytes[offset]);
        recordLength = isBetweenRecords(state) ? 0 : recordLength + 1;
      }
      state = recordLength > CsvDialect.MAX_RECORD_BYTES ? State.INVALID : state;
    }
  }

  CsvBoundaries(CsvDialect dialect, LongFunction<TextInput> opener, long firstRecordPosition) {
    this.dialect = dialect;
    this.opener = opener;
    this.firstRecordPosition = firstRecordPosition;
  }

  /** Returns an input at the first record from {@code position}, or before a syntax error. */
  TextInput openAtRecord(long position) {
    long lookbackBytes = FIRST_LOOKBACK_BYTES;
    while (position > firstRecordPosition) {
      long start = Math.max(firstRecordPosition, position - lookbackBytes);
      TextInput input = opener.apply(start);
      Set<State> states = findPossibleStates(input, position);
      if (states.size() == 1) {
        skipToRecord(input, states.iterator().next());
        return input;
      }
      input.close();
      if (states.isEmpty()) {
        break; // Parsing from the first record reports the error with its line.
      }
      lookbackBytes =
          Math.max(4 * lookbackBytes, CsvDialect.MAX_RECORD_BYTES + 8 * FIRST_LOOKBACK_BYTES);
    }
    return opener.apply(firstRecordPosition);
  }

  private Set<State> findPossibleStates(TextInput input, long position) {
    List<Hypothesis> hypotheses = new ArrayList<>(List.of(new Hypothesis(State.RECORD_START)));
    if (input.getPosition() > firstRecordPosition) {
      skipToRecord(input, State.UNQUOTED);
      if (input.getPosition() >= position) {
        return EnumSet.allOf(State.class);
      }
      if (dialect.quote() != CsvDialect.NO_QUOTE) {
        hypotheses.add(new Hypothesis(State.QUOTED));
      }
    }
    while (input.getPosition() < position && input.hasBytes()) {
      int end =
          (int) Math.min(input.getLimit(), input.getOffset() + position - input.getPosition());
      hypotheses.forEach(
          hypothesis -> hypothesis.consumeBytes(input.getBuffer(), input.getOffset(), end));
      input.setOffset(end);
    }
    return hypotheses.stream()
        .map(hypothesis -> hypothesis.state)
        .filter(state -> state != State.INVALID)
        .collect(Collectors.toSet());
  }

  /** Skips the rest of the current record, whose errors the split that it starts in reports. */
  private void skipToRecord(TextInput input, State initialState) {
    State state = initialState;
    while (state != State.RECORD_START && input.hasBytes()) {
      byte value = input.getBuffer()[input.getOffset()];
      if (state == State.AFTER_CARRIAGE_RETURN && value != '\n') {
        return;
      }
      state = getNextState(state, value);
      input.setOffset(input.getOffset() + 1);
    }
  }

  private static boolean isBetweenRecords(State state) {
    return state == State.RECORD_START || state == State.AFTER_CARRIAGE_RETURN;
  }

  private State getNextState(State state, byte value) {
    if (state == State.INVALID) {
      return state;
    }
    if (state == State.AFTER_ESCAPE) {
      return State.QUOTED;
    }
    if (value == dialect.quote() && state != State.UNQUOTED) {
      return state == State.QUOTED ? State.AFTER_QUOTE : State.QUOTED;
    }
    if (state == State.QUOTED) {
      return value == dialect.escape() && value != CsvDialect.NO_QUOTE ? State.AFTER_ESCAPE : state;
    }
    if (value == dialect.delimiter()
        || ((isBetweenRecords(state) || state == State.FIELD_START)
            && dialect.isSkippedSpace(value))) {
      return State.FIELD_START;
    }
    if (CsvDialect.isLineBreak(value)) {
      return value == '\r' ? State.AFTER_CARRIAGE_RETURN : State.RECORD_START;
    }
    return state == State.AFTER_QUOTE ? State.INVALID : State.UNQUOTED;
  }
}

package dev.keelson.execution.expression.function.text;

import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.execution.expression.function.kernel.Utf8;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether ASCII text contains a match of a regular expression, without backtracking. It is a
 * Glushkov automaton with one bit per position: a literal, a class or a dot in the expression.
 */
public final class RegexAutomaton {
  /** A character, a class without nested classes, or an escape that stands for one character. */
  private static final Pattern ATOM =
      Pattern.compile(
          "\\[\\^?+(?:[^\\[\\]\\\\]|%1$s)++]|%1$s|[^\\[\\](){}*+?|^$\\\\]"
              .formatted("\\\\[dDsSwWtnr\\p{Punct} ]"));

  /** Reluctance does not change whether a match exists. A possessive quantifier is no match. */
  private static final Pattern QUANTIFIER =
      Pattern.compile("(?:([*+?])|\\{(\\d{1,2})(,(\\d{1,2})?)?})\\??");

  private static final int MAX_PATTERN_LENGTH = 256;
  private static final int BYTE_VALUE_COUNT = 1 << Byte.SIZE;

  /** The positions at which the matches of a subexpression start and end. */
  private record Fragment(long first, long last, boolean matchesEmpty) {
    static final Fragment EMPTY = new Fragment(0, 0, true);
  }

  /** The expression needs {@link Pattern}. */
  private static final class UnsupportedSyntaxException extends Exception {
    private static final long serialVersionUID = 1;
  }

  private final Pattern pattern;
  private final long[] positionsByCharacter = new long[BYTE_VALUE_COUNT];

  /** Per byte of a set of positions and per value of it, the positions that may follow. */
  private final long[] successors = new long[Long.BYTES * BYTE_VALUE_COUNT];

  private final boolean isStartAnchored;
  private final boolean isEndAnchored;
  private final Fragment expression;
  private int positionCount;
  private int groupCount;
  private int offset;

  private RegexAutomaton(Pattern pattern) throws UnsupportedSyntaxException {
    this.pattern = pattern;
    isStartAnchored = accept("^");
    Fragment sequence = parseSequence();
    isEndAnchored = accept("$");
    // An anchor would belong to only one alternative.
    expression = isStartAnchored || isEndAnchored ? sequence : parseAlternatives(sequence);
    if (offset < pattern.pattern().length()) {
      throw new UnsupportedSyntaxException();
    }
  }

  /** Returns null for an expression with over 64 positions, or with any other construct. */
  public static @Nullable RegexAutomaton compileAutomaton(Pattern pattern) {
    try {
      return pattern.pattern().length() > MAX_PATTERN_LENGTH
              || (pattern.flags() & Pattern.MULTILINE) != 0
          ? null
          : new RegexAutomaton(pattern);
    } catch (UnsupportedSyntaxException _) {
      return null;
    }
  }

  /** {@code $} also matches before a final line feed, which the automaton does not know. */
  public static boolean acceptsText(Slice text) {
    return Utf8.isAscii(text.data, text.start, text.end)
        && (text.start == text.end || text.data[text.end - 1] != '\n');
  }

  public boolean findMatch(Slice text) {
    if (expression.matchesEmpty()
        && (!isStartAnchored || !isEndAnchored || text.start == text.end)) {
      return true;
    }
    byte[] data = text.data;
    long restarts = isStartAnchored ? 0 : expression.first();
    long earlyEnds = isEndAnchored ? 0 : expression.last();
    int tableEnd = Math.ceilDiv(positionCount, Byte.SIZE) * BYTE_VALUE_COUNT;
    long candidates = expression.first();
    long matched = 0;
    for (int index = text.start; index < text.end && (matched & earlyEnds) == 0; index++) {
      matched = candidates & positionsByCharacter[data[index] & 0xFF];
      candidates = restarts;
      long remaining = matched;
      for (int table = 0; table < tableEnd; table += BYTE_VALUE_COUNT) {
        candidates |= successors[table + ((int) remaining & 0xFF)];
        remaining >>>= Byte.SIZE;
      }
    }
    return (matched & expression.last()) != 0;
  }

  private boolean isAt(String text) {
    return pattern.pattern().startsWith(text, offset);
  }

  private boolean accept(String text) {
    boolean isNext = isAt(text);
    offset += isNext ? text.length() : 0;
    return isNext;
  }

  private @Nullable MatchResult acceptToken(Pattern token) {
    Matcher matcher = token.matcher(pattern.pattern()).region(offset, pattern.pattern().length());
    if (!matcher.lookingAt()) {
      return null;
    }
    offset = matcher.end();
    return matcher;
  }

  private Fragment parseAlternatives(Fragment first) throws UnsupportedSyntaxException {
    Fragment result = first;
    while (accept("|")) {
      Fragment next = parseSequence();
      result =
          new Fragment(
              result.first() | next.first(),
              result.last() | next.last(),
              result.matchesEmpty() || next.matchesEmpty());
    }
    return result;
  }

  private Fragment parseSequence() throws UnsupportedSyntaxException {
    Fragment result = Fragment.EMPTY;
    while (offset < pattern.pattern().length() && !isAt("|") && !isAt(")") && !isAt("$")) {
      result = concatenate(result, parseRepetition());
    }
    return result;
  }

  /** Parses the atom again for each copy of it that a count needs. */
  private Fragment parseRepetition() throws UnsupportedSyntaxException {
    int atomOffset = offset;
    Fragment atom = parseAtom();
    MatchResult quantifier = acceptToken(QUANTIFIER);
    if (quantifier == null) {
      return atom;
    }
    String symbol = Objects.requireNonNullElse(quantifier.group(1), "");
    int minCount =
        symbol.isEmpty() ? Integer.parseInt(quantifier.group(2)) : symbol.equals("+") ? 1 : 0;
    boolean isUnbounded = symbol.matches("[*+]") || ",".equals(quantifier.group(3));
    int copyCount =
        quantifier.group(4) != null
            ? Integer.parseInt(quantifier.group(4))
            : Math.max(minCount, symbol.isEmpty() && !isUnbounded ? 0 : 1);
    Fragment result = Fragment.EMPTY;
    for (int copy = 0; copy < copyCount; copy++) {
      if (copy > 0) {
        offset = atomOffset;
        atom = parseAtom();
      }
      result =
          concatenate(
              result,
              new Fragment(atom.first(), atom.last(), atom.matchesEmpty() || copy >= minCount));
    }
    if (isUnbounded) {
      addSuccessors(atom.last(), atom.first());
    }
    offset = quantifier.end();
    return result;
  }

  private Fragment parseAtom() throws UnsupportedSyntaxException {
    if ((accept("(?:") || accept("(")) && ++groupCount <= Long.SIZE) {
      Fragment group = parseAlternatives(parseSequence());
      if (!accept(")")) {
        throw new UnsupportedSyntaxException();
      }
      return group;
    }
    MatchResult atom = acceptToken(ATOM);
    if (atom == null || positionCount == Long.SIZE || groupCount > Long.SIZE) {
      throw new UnsupportedSyntaxException();
    }
    long position = 1L << positionCount++;
    Matcher matcher = Pattern.compile(atom.group(), pattern.flags()).matcher("");
    for (char character = 0; character <= Byte.MAX_VALUE; character++) {
      positionsByCharacter[character] |=
          matcher.reset(String.valueOf(character)).matches() ? position : 0;
    }
    return new Fragment(position, position, false);
  }

  private Fragment concatenate(Fragment left, Fragment right) {
    addSuccessors(left.last(), right.first());
    return new Fragment(
        left.first() | (left.matchesEmpty() ? right.first() : 0),
        right.last() | (right.matchesEmpty() ? left.last() : 0),
        left.matchesEmpty() && right.matchesEmpty());
  }

  private void addSuccessors(long positions, long next) {
    for (int index = 0; index < successors.length; index++) {
      long members = (long) (index % BYTE_VALUE_COUNT) << (index / BYTE_VALUE_COUNT * Byte.SIZE);
      successors[index] |= (members & positions) != 0 ? next : 0;
    }
  }
}

package dev.keelson.formats.csv;

import java.util.regex.Pattern;

/** The form of the text of a field. A header usually has only words. */
enum TextKind {
  MISSING("(?i)#?n/?a|nan|nat|null|none|\\\\N|-?inf(inity)?|[-.?]*"),
  DATE("(\\d{4}[-/]\\d\\d?([-/]\\d\\d?)?|\\d\\d?[-./]\\d\\d?[-./]\\d{2,4})([T ]\\d\\d?:\\d.*)?"),
  NUMBER("[-+]?\\p{Sc}?[.,]?\\d[-\\d.,:/ ]*+([eE][-+]?\\d+)?[%\\p{Sc}]?"),
  ADDRESS("[^@\\s]++@[^.\\s]++\\.\\S+|\\w++://\\S+"),
  WORD("(?s).*");

  private final Pattern pattern;

  TextKind(String regex) {
    pattern = Pattern.compile(regex);
  }

  static TextKind classifyText(String text) {
    for (TextKind kind : values()) {
      if (kind.pattern.matcher(text).matches()) {
        return kind;
      }
    }
    return WORD;
  }

  Pattern getPattern() {
    return pattern;
  }

  boolean isValue() {
    return this != MISSING && this != WORD;
  }
}

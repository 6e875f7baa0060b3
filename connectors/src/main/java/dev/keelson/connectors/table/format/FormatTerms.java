package dev.keelson.connectors.table.format;

/** The names that error messages use for a format and its table properties. */
public record FormatTerms(
    String formatName,
    String appendOnlyProperty,
    String fileRetentionProperty,
    String historyRetentionProperty) {}

package dev.keelson.api.function;

/**
 * A user-defined function in a FROM clause: {@code FROM t, LATERAL TABLE(split_words(t.text))}.
 *
 * <p>It is declared like a {@link ScalarFunction} whose {@code evaluate} method returns a {@code
 * List} of rows. A row is a public record, whose components are the columns, or a single value.
 */
public interface TableFunction {}

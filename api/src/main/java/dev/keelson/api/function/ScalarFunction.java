package dev.keelson.api.function;

/**
 * A user-defined scalar function: a public class with a public constructor without parameters, and
 * one public method named {@code evaluate}.
 *
 * <pre>{@code
 * public final class Discount implements ScalarFunction {
 *   public long evaluate(long cents, int percent) {
 *     return cents * (100 - percent) / 100;
 *   }
 * }
 * }</pre>
 *
 * <p>The method's Java types give the SQL types, as {@code docs/functions.md} lists. If an argument
 * is NULL, a primitive parameter makes the result NULL without a call, and any other parameter is
 * null.
 *
 * <p>Each use in a task has its own instance, which one thread calls. A row may be evaluated more
 * than once, because tasks are retried. An exception fails the job.
 */
public interface ScalarFunction {}

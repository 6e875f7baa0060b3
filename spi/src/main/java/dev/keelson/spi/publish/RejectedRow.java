package dev.keelson.spi.publish;

/**
 * A row that a table does not accept, whatever the other rows of its commit are.
 *
 * @param content the row as a JSON object, or the value of a Kafka record
 * @param reason the table's error message
 */
public record RejectedRow(String content, String reason) {}

package dev.keelson.formats.debezium;

/** Finds the operation of a change event, even if the event is malformed. */
public final class Operations {
  private Operations() {}

  public static boolean isTruncate(byte[] event) {
    return Payloads.parsePayload(event).path("op").asText().equals("t");
  }
}

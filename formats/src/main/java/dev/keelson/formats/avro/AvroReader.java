package dev.keelson.formats.avro;

import dev.keelson.formats.value.BinaryInput;

/** Reads one value of a writer schema, and writes it to the sinks that it was created for. */
@FunctionalInterface
interface AvroReader {
  void readValue(BinaryInput input);
}

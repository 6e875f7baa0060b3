package dev.keelson.systemtests.history;

import dev.keelson.api.client.ApiJson;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The events of one round, in the order in which they were recorded. Thread-safe. */
final class History {
  private final long originNanos = System.nanoTime();
  private final List<Event> events = new ArrayList<>();

  long getTimeMicros() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  synchronized void addEvent(Event event) {
    events.add(event);
  }

  synchronized <T extends Event> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Writes one JSON object per event. */
  void writeFile(Path file) throws IOException {
    try (BufferedWriter writer = Files.newBufferedWriter(file)) {
      for (Event event : listEvents(Event.class)) {
        writer.write(ApiJson.format(Map.of(event.getClass().getSimpleName(), event)));
        writer.newLine();
      }
    }
  }
}

package dev.keelson.connectors;

import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableOptions;
import java.net.URL;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;

/**
 * Finds the {@code ${env:NAME}} references whose values cannot stay secret. A table's location is
 * part of its identity in the master log, and of checkpoints, dead letters and error messages.
 */
public final class LocationVariables {
  private static final String URL = "url";
  private static final List<String> LOCATION_KEYS =
      List.of(TableOptions.PATH, URL, "table-name", "topic", "properties.bootstrap.servers");

  /** The variable {@code name} in the value of the table option {@code optionKey}. */
  public record Reference(String optionKey, String name) {}

  private LocationVariables() {}

  public static List<Reference> listReferences(
      TableDefinition table, Map<String, String> environment) {
    List<Reference> references = new ArrayList<>();
    for (String key : LOCATION_KEYS) {
      String value = table.getOptionsOrDefault(key, "");
      Matcher variable = TableOptions.VARIABLE.matcher(value);
      while (variable.find()) {
        String name = variable.group(1);
        // The parameters of a JDBC URL hold credentials, and are neither stored nor shown.
        if (key.equals(URL)
            && (value.lastIndexOf('?', variable.start()) >= 0
                || environment.getOrDefault(name, "").startsWith("?"))) {
          break;
        }
        references.add(new Reference(key, name));
        if (key.equals(URL) && environment.getOrDefault(name, "").contains("?")) {
          break;
        }
      }
    }
    return references;
  }
}

package dev.keelson.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocationVariablesTest {
  @ParameterizedTest
  @CsvSource({
    "delta, path, /data?/${env:A}/${env:B}, A B",
    "kafka, topic, ${env:A}, A",
    "jdbc, table-name, ${env:A}.totals, A",
    "kafka, properties.bootstrap.servers, ${env:A}:9092, A",
    "jdbc, url, jdbc:postgresql://${env:A}/billing?user=${env:B}&password=${env:C}, A",
    "jdbc, url, ${env:A}, A",
    "jdbc, url, ${env:URL_WITH_USER}&password=${env:A}, URL_WITH_USER",
    "jdbc, url, jdbc:postgresql://localhost/billing${env:PARAMETERS}, ''",
    "jdbc, username, ${env:A}, ''",
    "jdbc, password, ${env:A}, ''",
    "kafka, properties.sasl.jaas.config, ${env:A}, ''"
  })
  void listsOnlyVariablesInLocations(
      String connectorName, String key, String value, String expectedNames) {
    TableDefinition table =
        TableDefinition.newBuilder()
            .putOptions("connector", connectorName)
            .putOptions(key, value)
            .build();
    Map<String, String> environment =
        Map.of(
            "A",
            "a",
            "PARAMETERS",
            "?user=u",
            "URL_WITH_USER",
            "jdbc:postgresql://localhost/billing?user=u");

    List<String> names =
        Connectors.getLocation(table).containsKey(key)
            ? Connectors.getConnector(table).listDisclosedVariables(key, value, environment)
            : List.of();

    assertThat(String.join(" ", names)).isEqualTo(expectedNames);
  }
}

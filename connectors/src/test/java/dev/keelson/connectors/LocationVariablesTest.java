package dev.keelson.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocationVariablesTest {
  @ParameterizedTest
  @CsvSource({
    "path, /data?/${env:A}/${env:B}, A B",
    "topic, ${env:A}, A",
    "table-name, ${env:A}.totals, A",
    "properties.bootstrap.servers, ${env:A}:9092, A",
    "url, jdbc:postgresql://${env:A}/billing?user=${env:B}&password=${env:C}, A",
    "url, ${env:A}, A",
    "url, ${env:URL_WITH_USER}&password=${env:A}, URL_WITH_USER",
    "url, jdbc:postgresql://localhost/billing${env:PARAMETERS}, ''",
    "username, ${env:A}, ''",
    "password, ${env:A}, ''",
    "properties.sasl.jaas.config, ${env:A}, ''"
  })
  void listsOnlyVariablesInLocations(String key, String value, String expectedNames) {
    List<LocationVariables.Reference> references =
        LocationVariables.listReferences(
            TableDefinition.newBuilder().putOptions(key, value).build(),
            Map.of(
                "A",
                "a",
                "PARAMETERS",
                "?user=u",
                "URL_WITH_USER",
                "jdbc:postgresql://localhost/billing?user=u"));

    assertThat(
            references.stream()
                .map(LocationVariables.Reference::name)
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedNames);
  }
}

package dev.keelson.master.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.keelson.api.client.JobLog;
import dev.keelson.api.client.JobSamples;
import dev.keelson.api.client.ResultPage;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the OpenAPI description against the routes and the records. */
class OpenApiTest {
  private static final Map<String, Class<?>> NESTED_RECORDS =
      Map.of(
          "Entry",
          JobLog.Entry.class,
          "Sample",
          JobSamples.Sample.class,
          "ResultColumn",
          ResultPage.ResultColumn.class);

  private final JsonNode description =
      new YAMLMapper().readTree(StaticFiles.class.getResourceAsStream("openapi.yaml"));

  OpenApiTest() throws IOException {}

  @Test
  void describesEveryRouteWithItsRole() {
    List<String> described = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : description.get("paths").properties()) {
      for (Map.Entry<String, JsonNode> operation : path.getValue().properties()) {
        described.add(
            String.join(
                " ",
                operation.getKey().toUpperCase(Locale.ROOT),
                path.getKey(),
                operation.getValue().get("x-role").asText()));
      }
    }

    assertThat(
            Stream.concat(
                new ApiRoutes(null).listRoutes().stream(),
                new MonitoringRoutes(null).listRoutes().stream()))
        .map(
            route ->
                String.join(" ", route.method(), route.pathTemplate(), route.requiredRole().name()))
        .containsExactlyInAnyOrderElementsOf(described);
  }

  @Test
  void schemasHaveThePropertiesOfTheirRecords() throws ClassNotFoundException {
    for (Map.Entry<String, JsonNode> schema : description.at("/components/schemas").properties()) {
      Class<?> type =
          NESTED_RECORDS.containsKey(schema.getKey())
              ? NESTED_RECORDS.get(schema.getKey())
              : Class.forName("dev.keelson.api.client." + schema.getKey());
      assertThat(schema.getValue().path("type").asText()).as(schema.getKey()).isEqualTo("object");
      assertThat(schema.getValue().get("properties").properties())
          .as(schema.getKey())
          .map(Map.Entry::getKey)
          .isEqualTo(Stream.of(type.getRecordComponents()).map(RecordComponent::getName).toList());
    }
    assertThat(description.findValuesAsText("$ref"))
        .isNotEmpty()
        .noneMatch(reference -> description.at(reference.substring(1)).isMissingNode());
  }
}

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.trino.Session;
import io.trino.spi.type.SqlVarbinary;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.Type;
import io.trino.testing.MaterializedResult;
import io.trino.testing.StandaloneQueryRunner;
import io.trino.testing.TestingSession;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The process of TrinoEngine. Trino's test server listens only on loopback. */
public final class TrinoDriver {
  public static void main(String[] arguments) throws Exception {
    PrintStream responses = new PrintStream(System.out, true, StandardCharsets.UTF_8);
    System.setOut(System.err);
    BufferedReader requests =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    ObjectMapper mapper = new ObjectMapper();
    StandaloneQueryRunner runner = new StandaloneQueryRunner(createSession("UTC"));
    for (String line; (line = requests.readLine()) != null; ) {
      JsonNode request = mapper.readTree(line);
      Object response;
      try {
        MaterializedResult result =
            runner.execute(createSession(request.get(0).asText()), request.get(1).asText());
        List<List<String>> rows = new ArrayList<>();
        rows.add(result.getTypes().stream().map(Type::getDisplayName).toList());
        result.forEach(
            row -> rows.add(row.getFields().stream().map(TrinoDriver::formatValue).toList()));
        response = Map.of("rows", rows);
      } catch (RuntimeException e) {
        response = Map.of("error", String.valueOf(e.getMessage()));
      }
      responses.println(mapper.writeValueAsString(response));
    }
    Runtime.getRuntime().halt(0);
  }

  private static Session createSession(String zone) {
    return TestingSession.testSessionBuilder()
        .setTimeZoneKey(TimeZoneKey.getTimeZoneKey(zone))
        .build();
  }

  private static String formatValue(Object value) {
    return switch (value) {
      case null -> "null";
      case List<?> list -> list.stream().map(TrinoDriver::formatValue).toList().toString();
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(entry -> formatValue(entry.getKey()) + "=" + formatValue(entry.getValue()))
              .sorted()
              .collect(Collectors.joining(", ", "{", "}"));
      // Adding zero turns a negative zero into the zero that it equals.
      case Double number -> Double.toString(number + 0.0);
      case Float number -> Float.toString(number + 0.0f);
      case Number _, Boolean _ -> value.toString();
      case SqlVarbinary bytes -> "'" + Base64.getEncoder().encodeToString(bytes.getBytes()) + "'";
      default -> "'" + value + "'";
    };
  }
}

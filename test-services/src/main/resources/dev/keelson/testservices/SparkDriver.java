import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;

/** The driver program of SparkSql, which JDK 17 runs from source. A request is one SQL text. */
public final class SparkDriver {
  public static void main(String[] arguments) throws IOException {
    PrintStream responses = new PrintStream(System.out, true, UTF_8);
    System.setOut(System.err);
    BufferedReader requests = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    ObjectMapper mapper = new ObjectMapper();
    SparkSession session = createSession();
    session.sparkContext().setLogLevel("WARN");
    for (String line = requests.readLine(); line != null; line = requests.readLine()) {
      Map<String, ?> response;
      try {
        response = Map.of("rows", collectRows(session.sql(mapper.readValue(line, String.class))));
      } catch (Exception | AssertionError e) {
        response = Map.of("error", e.toString());
      }
      responses.println(mapper.writeValueAsString(response));
    }
    System.exit(0);
  }

  private static SparkSession createSession() {
    return SparkSession.builder()
        .master("local[2]")
        .config("spark.driver.host", "127.0.0.1")
        .config("spark.ui.enabled", false)
        .config("spark.local.dir", "local")
        .config("spark.sql.shuffle.partitions", 1)
        // Compiling generated code takes longer than interpreting a test's few rows.
        .config("spark.sql.codegen.wholeStage", false)
        .getOrCreate();
  }

  private static List<List<String>> collectRows(Dataset<Row> result) {
    // The result's own column names may repeat.
    String[] names =
        IntStream.range(0, result.columns().length)
            .mapToObj(index -> "column_" + index)
            .toArray(String[]::new);
    Column[] texts =
        Arrays.stream(names).map(name -> functions.col(name).cast("string")).toArray(Column[]::new);
    return result.toDF(names).select(texts).collectAsList().stream()
        .map(row -> IntStream.range(0, names.length).mapToObj(row::getString).toList())
        .toList();
  }
}

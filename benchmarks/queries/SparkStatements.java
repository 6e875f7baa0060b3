import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.List;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * Runs each input line as a Spark SQL statement, and prints the number of values in its result and
 * then a line per value. Local mode is Spark's fastest on one machine: no shuffle uses a socket.
 */
public final class SparkStatements {
  public static void main(String[] arguments) throws IOException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    SparkSession spark =
        SparkSession.builder()
            .master("local[" + coreCount + "]")
            .config("spark.log.level", "ERROR")
            .config("spark.ui.enabled", false)
            .config("spark.sql.warehouse.dir", Files.createTempDirectory("warehouse").toString())
            .config("spark.sql.session.timeZone", "UTC")
            .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
            .config("spark.memory.fraction", 0.75)
            .config("spark.driver.maxResultSize", 0)
            .config("spark.shuffle.file.buffer", "256k")
            .config("spark.io.compression.lz4.blockSize", "128k")
            .config("spark.sql.shuffle.partitions", 4L * coreCount)
            .config("spark.sql.adaptive.maxShuffledHashJoinLocalMapThreshold", "256m")
            .config("spark.sql.autoBroadcastJoinThreshold", "32m")
            .config("spark.sql.join.preferSortMergeJoin", false)
            .config("spark.sql.cbo.enabled", true)
            .config("spark.sql.cbo.joinReorder.enabled", true)
            .config("spark.sql.optimizer.runtime.bloomFilter.creationSideThreshold", "100m")
            .config(
                "spark.sql.optimizer.runtime.bloomFilter.applicationSideScanSizeThreshold", "1g")
            .config("spark.sql.windowExec.buffer.in.memory.threshold", 1 << 20)
            .config("spark.sql.artifact.isolation.enabled", false)
            .config("spark.sql.codegen.useIdInClassName", false)
            .config("spark.sql.codegen.cache.maxEntries", 1000)
            .getOrCreate();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    PrintWriter output = new PrintWriter(System.out, false, UTF_8);
    try (spark) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        List<Row> rows = spark.sql(line).collectAsList();
        output.println(rows.stream().mapToInt(Row::size).sum());
        for (Row row : rows) {
          for (int column = 0; column < row.size(); column++) {
            output.println(row.get(column));
          }
        }
        output.flush();
      }
    }
  }
}

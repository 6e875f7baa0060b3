import java.io.BufferedReader;
import java.io.InputStreamReader;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.Trigger;

/**
 * Runs one Spark SQL statement per input line, and prints "ROWS " and a JSON array, or "ERROR " and
 * a message. "STREAM INPUT OUTPUT EXPRESSION" runs a Structured Streaming query from JSON files to
 * Parquet files.
 */
public class SparkShell {
  public static void main(String[] arguments) throws Exception {
    SparkSession spark =
        SparkSession.builder()
            .master("local[2]")
            .config("spark.ui.enabled", "false")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.driver.bindAddress", "127.0.0.1")
            .config("spark.sql.shuffle.partitions", "2")
            .config("spark.databricks.delta.snapshotPartitions", "1")
            .config("spark.sql.sources.parallelPartitionDiscovery.parallelism", "2")
            .config("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension")
            .config(
                "spark.sql.catalog.spark_catalog",
                "org.apache.spark.sql.delta.catalog.DeltaCatalog")
            .getOrCreate();
    spark.sparkContext().setLogLevel("ERROR");
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, "UTF-8"));
    for (String line; (line = input.readLine()) != null; ) {
      try {
        if (line.startsWith("STREAM ")) {
          String[] words = line.split(" ", 4);
          spark
              .readStream()
              .schema("id BIGINT")
              .json(words[1])
              .selectExpr(words[3])
              .writeStream()
              .format("parquet")
              .option("checkpointLocation", words[2] + "-checkpoint")
              .trigger(Trigger.AvailableNow())
              .start(words[2])
              .awaitTermination();
          System.out.println("ROWS []");
        } else {
          System.out.println("ROWS " + spark.sql(line).toJSON().collectAsList());
        }
      } catch (Throwable error) {
        System.out.println("ERROR " + (error + " " + error.getCause()).replace('\n', ' '));
      }
    }
  }
}

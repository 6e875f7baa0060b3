import java.io.File;
import java.net.InetSocketAddress;
import java.util.Map;
import org.apache.iceberg.Files;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.ee10.servlet.ServletHolder;
import org.eclipse.jetty.server.Server;

/** The program of IcebergCatalogServer, which runs from source. Its arguments are the port and the warehouse URI. */
public final class IcebergCatalogDriver {
  public static void main(String[] arguments) throws Exception {
    boolean isLocal = arguments[1].startsWith("file:");
    JdbcCatalog catalog = new JdbcCatalog(_ -> isLocal ? new LocalFileIo() : createS3FileIo(), null, true);
    catalog.initialize(
        "lake",
        Map.of(
            "uri", "jdbc:sqlite:catalog.db?synchronous=off",
            "warehouse", arguments[1],
            "clients", "1",
            "jdbc.schema-version", "V1",
            "jdbc.strict-mode", "true"));
    ServletContextHandler context = new ServletContextHandler();
    context.addServlet(new ServletHolder(new RESTCatalogServlet(new RESTCatalogAdapter(catalog))), "/*");
    Server server = new Server(new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[0])));
    server.setHandler(context);
    server.start();
    server.join();
  }

  private static FileIO createS3FileIo() {
    S3FileIO files = new S3FileIO();
    files.initialize(Map.of("s3.endpoint", System.getenv("AWS_ENDPOINT_URL"), "s3.path-style-access", "true"));
    return files;
  }

  /** The library's own implementation for local files needs Hadoop. */
  private static final class LocalFileIo implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
      return Files.localInput(toFile(location));
    }

    @Override
    public OutputFile newOutputFile(String location) {
      return Files.localOutput(toFile(location));
    }

    @Override
    public void deleteFile(String location) {
      toFile(location).delete();
    }

    private static File toFile(String location) {
      return new File(location.replaceFirst("^file:", ""));
    }
  }
}

package dev.keelson.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import dev.keelson.cli.error.CommandException;
import dev.keelson.protocol.transport.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** Creates a cluster's certificates with the JDK's {@code keytool}, and loads them for clients. */
public final class TlsCertificates {
  private static final int VALIDITY_DAYS = 3650;
  private static final String PASSWORD_VARIABLE = "KEELSON_KEYSTORE_PASSWORD";

  private TlsCertificates() {}

  /**
   * Creates a private authority and one node certificate for {@code hosts} and loopback. The
   * authority's key is discarded, so no other certificate can join the cluster.
   */
  public static void createCertificates(Path directory, List<String> hosts) throws IOException {
    TlsFiles files = TlsFiles.resolveIn(directory);
    String names =
        Stream.concat(Stream.of("localhost", "127.0.0.1"), hosts.stream())
            .distinct()
            .map(TlsCertificates::formatSubjectName)
            .collect(Collectors.joining(","));
    Path temporaryDirectory = Files.createTempDirectory("keelson-tls-");
    Path keyStoreFile = temporaryDirectory.resolve("keys.p12");
    String password = UUID.randomUUID().toString();
    try {
      generateKeyPair(
          keyStoreFile,
          password,
          "-alias",
          "authority",
          "-dname",
          "CN=Keelson authority",
          "-ext",
          "bc:critical=ca:true",
          "-ext",
          "ku:critical=keyCertSign");
      generateKeyPair(
          keyStoreFile,
          password,
          "-alias",
          "node",
          "-signer",
          "authority",
          "-dname",
          "CN=Keelson node",
          "-ext",
          "eku=serverAuth,clientAuth",
          "-ext",
          "san=" + names);
      KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), password.toCharArray());
      CredentialsDirectory.writePrivateFile(
          files.privateKeyFile(),
          encodePem("PRIVATE KEY", keyStore.getKey("node", password.toCharArray()).getEncoded()));
      Files.writeString(
          files.authorityCertificateFile(),
          encodePem("CERTIFICATE", keyStore.getCertificate("authority").getEncoded()));
      Files.writeString(
          files.certificateFile(),
          encodePem("CERTIFICATE", keyStore.getCertificate("node").getEncoded()));
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "Cannot create the TLS files in %s: %s".formatted(directory, e.getMessage()), e);
    } finally {
      Files.deleteIfExists(keyStoreFile);
      Files.delete(temporaryDirectory);
    }
  }

  /** Returns a context that trusts only the authority in the PEM file {@code certificateFile}. */
  public static SSLContext createClientContext(Path certificateFile) throws IOException {
    try {
      return TlsFiles.createHttpClientContext(certificateFile);
    } catch (GeneralSecurityException e) {
      throw CommandException.createUsageError(
          "%s is not a PEM certificate: %s".formatted(certificateFile, e.getMessage()));
    }
  }

  private static String formatSubjectName(String host) {
    if (InetAddresses.isInetAddress(host)) {
      return "ip:" + host;
    }
    if (!InternetDomainName.isValid(host.replaceFirst("^\\*\\.", ""))) {
      throw CommandException.createUsageError(
          "--tls-host is '%s'; expected a host name, *.DOMAIN or an IP address".formatted(host));
    }
    return "dns:" + host;
  }

  private static void generateKeyPair(Path keyStoreFile, String password, String... arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-groupname",
                "secp256r1",
                "-startdate",
                "-1d",
                "-validity",
                Integer.toString(VALIDITY_DAYS),
                "-keystore",
                keyStoreFile.toString(),
                "-storepass:env",
                PASSWORD_VARIABLE));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put(PASSWORD_VARIABLE, password);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("keytool failed: " + output.strip());
    }
  }

  private static String encodePem(String label, byte[] content) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
        .formatted(label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content));
  }
}

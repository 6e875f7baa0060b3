package dev.keelson.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.cli.error.CommandException;
import dev.keelson.protocol.transport.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A directory with a cluster's id, its three tokens, its encryption key and, optionally, its TLS
 * files.
 */
public record CredentialsDirectory(Path path) {
  private static final String CLUSTER_ID_FILE = "cluster-id";
  private static final String NODE_TOKEN_FILE = "node.token";
  private static final String SUBMITTER_TOKEN_FILE = "submitter.token";
  private static final String VIEWER_TOKEN_FILE = "viewer.token";
  private static final String ENCRYPTION_KEY_FILE = "encryption.key";
  private static final String PREVIOUS_KEYS_FILE = "previous-encryption.keys";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Creates the cluster id and the tokens that are missing, readable only by their owner. */
  public void createMissingSecrets() throws IOException {
    Files.createDirectories(path);
    if (Files.notExists(path.resolve(CLUSTER_ID_FILE))) {
      writePrivateFile(path.resolve(CLUSTER_ID_FILE), UUID.randomUUID() + "\n");
    }
    for (String name :
        List.of(ENCRYPTION_KEY_FILE, NODE_TOKEN_FILE, SUBMITTER_TOKEN_FILE, VIEWER_TOKEN_FILE)) {
      if (Files.notExists(path.resolve(name))) {
        byte[] token = new byte[32];
        RANDOM.nextBytes(token);
        writePrivateFile(path.resolve(name), HexFormat.of().formatHex(token) + "\n");
      }
    }
  }

  public String readClusterId() throws IOException {
    return readToken(path.resolve(CLUSTER_ID_FILE));
  }

  public String readNodeToken() throws IOException {
    return readToken(path.resolve(NODE_TOKEN_FILE));
  }

  public String readEncryptionKey() throws IOException {
    return findToken(ENCRYPTION_KEY_FILE)
        .orElseThrow(
            () ->
                CommandException.createUsageError(
                    "%s has no %s; copy it from another master. If the masters have so far run without that file, copy %s to it"
                        .formatted(path, ENCRYPTION_KEY_FILE, NODE_TOKEN_FILE)));
  }

  /** Reads an optional file that has one key per line. */
  public List<String> readPreviousEncryptionKeys() throws IOException {
    Path file = path.resolve(PREVIOUS_KEYS_FILE);
    return Files.exists(file)
        ? Files.readAllLines(file).stream()
            .filter(line -> !line.isBlank())
            .map(line -> requireToken(line, "A line of " + file))
            .toList()
        : List.of();
  }

  public Optional<String> findSubmitterToken() throws IOException {
    return findToken(SUBMITTER_TOKEN_FILE);
  }

  public Optional<String> findViewerToken() throws IOException {
    return findToken(VIEWER_TOKEN_FILE);
  }

  public Optional<TlsFiles> findTlsFiles() {
    return Optional.of(TlsFiles.resolveIn(path))
        .filter(files -> Files.exists(files.certificateFile()));
  }

  /** Reads a file that holds one token. An error never quotes its content. */
  public static String readToken(Path file) throws IOException {
    return requireToken(new String(Files.readAllBytes(file), UTF_8), file.toString());
  }

  /** Returns {@code text} without surrounding whitespace; {@code origin} names it in an error. */
  public static String requireToken(String text, String origin) {
    String token = text.strip();
    if (!token.matches("[!-~]+")) {
      throw CommandException.createUsageError(
          origin + " does not hold a token; expected one line of ASCII characters without spaces");
    }
    return token;
  }

  static void writePrivateFile(Path file, String content) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
  }

  private Optional<String> findToken(String name) throws IOException {
    return Files.exists(path.resolve(name))
        ? Optional.of(readToken(path.resolve(name)))
        : Optional.empty();
  }
}

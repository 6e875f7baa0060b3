package dev.keelson.connectors.file.metadata;

import com.google.common.base.CharMatcher;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.io.File;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * A glob in a table's path. It selects the files that match, and all files below the directories
 * that match.
 */
public final class PathPattern {
  private static final CharMatcher WILDCARD = CharMatcher.anyOf("*?[{");
  private static final Pattern TOKEN =
      Pattern.compile("\\*\\*/?|\\[[!^]?[^]/]+]|.", Pattern.DOTALL);

  /** The directories that can show that the files beside them belong to a table. */
  private static final Set<String> METADATA_NAMES =
      Set.of("_delta_log", ".hoodie", "metadata", SparkCommitLog.DIRECTORY_NAME);

  private static final Pattern DOWNLOAD_PATH = Pattern.compile("(.+)\\.(?:part|download)");

  private final String directoryUri;
  private final String glob;
  private final Pattern regex;

  private PathPattern(String directoryUri, String glob) {
    this.directoryUri = directoryUri;
    this.glob = glob;
    try {
      regex = Pattern.compile(translateGlob(glob) + "(?:/.*)?", Pattern.DOTALL);
    } catch (PatternSyntaxException e) {
      throw new KeelsonException(
          ErrorCode.PATH_NOT_FOUND,
          "Path %s/%s does not exist, and is no valid pattern: %s"
              .formatted(directoryUri, glob, e.getDescription()),
          e);
    }
  }

  /**
   * Returns the pattern that starts at the first name in {@code uri} that has a wildcard and does
   * not exist.
   */
  public static Optional<PathPattern> findPattern(ObjectStore store, String uri) {
    for (int index = WILDCARD.indexIn(uri); index >= 0; ) {
      int nameEnd = (uri + "/").indexOf('/', index);
      if (!isExistingPath(store, uri.substring(0, nameEnd))) {
        int directoryEnd = uri.lastIndexOf('/', index);
        if (uri.indexOf("://") + 3 >= directoryEnd) {
          throw new KeelsonException(
              ErrorCode.INVALID_OPTION,
              "The first name in path %s cannot have a wildcard".formatted(uri));
        }
        return Optional.of(
            new PathPattern(uri.substring(0, directoryEnd), uri.substring(directoryEnd + 1)));
      }
      index = WILDCARD.indexIn(uri, nameEnd);
    }
    return Optional.empty();
  }

  private static boolean isExistingPath(ObjectStore store, String uri) {
    return ObjectUris.isFileUri(uri)
        ? Files.exists(ObjectUris.toPath(uri))
        : store.getMetadata(uri).isPresent() || !store.listObjects(uri).isEmpty();
  }

  private static String translateGlob(String glob) {
    StringBuilder regex = new StringBuilder();
    int braceDepth = 0;
    for (Matcher tokens = TOKEN.matcher(glob); tokens.find(); ) {
      String token = tokens.group();
      regex.append(
          switch (token) {
            case "**/" -> "(?:.*/)?";
            case "**" -> ".*";
            case "*" -> "[^/]*";
            case "?" -> "[^/]";
            case "{" -> "(?:";
            case "}" -> ")";
            case "," -> braceDepth > 0 ? "|" : ",";
            default -> token.length() > 2 ? translateCharacterClass(token) : Pattern.quote(token);
          });
      braceDepth += token.equals("{") ? 1 : token.equals("}") ? -1 : 0;
    }
    return regex.toString();
  }

  private static String translateCharacterClass(String token) {
    String members = token.substring(1, token.length() - 1).replaceAll("[\\\\\\[&]", "\\\\$0");
    return "(?!/)[" + members.replaceFirst("^!", "^") + "]";
  }

  /** Returns the part of the path before the first name with a wildcard. */
  public String getDirectoryUri() {
    return directoryUri;
  }

  /** Returns a key that is equal for all paths of one pattern. */
  List<String> resolveCanonicalKey() {
    return List.of(ObjectUris.resolveCanonicalUri(directoryUri), regex.pattern());
  }

  boolean selectsObject(ObjectMetadata object) {
    return selectsPath(DirectoryListing.getRelativePath(directoryUri, object));
  }

  /** An unfinished copy is selected by its final name too, so that the scan can report it. */
  private boolean selectsPath(String relativePath) {
    return regex.matcher(relativePath).matches()
        || DirectoryListing.findFinalName(relativePath)
            .filter(regex.asMatchPredicate())
            .isPresent();
  }

  /** Returns whether {@code object} is an unfinished download of a file that would be selected. */
  boolean selectsDownload(ObjectMetadata object) {
    return selectsDownloadPath(DirectoryListing.getRelativePath(directoryUri, object));
  }

  private boolean selectsDownloadPath(String relativePath) {
    Matcher download = DOWNLOAD_PATH.matcher(relativePath);
    return download.matches() && regex.matcher(download.group(1)).matches();
  }

  boolean endsWith(String suffix) {
    return glob.endsWith(suffix);
  }

  /**
   * Returns whether {@code canonicalUri} is below the pattern's directory, and cannot have a
   * selected file.
   */
  public boolean excludesDirectory(String canonicalUri) {
    String prefix = ObjectUris.resolveCanonicalUri(directoryUri) + "/";
    return canonicalUri.startsWith(prefix)
        && !maySelectPath(canonicalUri.substring(prefix.length()));
  }

  private boolean maySelectPath(String relativePath) {
    Matcher matcher = regex.matcher(relativePath + "/");
    return matcher.matches() || matcher.hitEnd();
  }

  /** Visits at least the selected objects, and the metadata of the tables that contain them. */
  void visitCandidates(ObjectStore store, Consumer<ObjectMetadata> visitor) {
    File[] entries =
        ObjectUris.isFileUri(directoryUri)
            ? ObjectUris.toPath(directoryUri).toFile().listFiles()
            : null;
    // Only the store's own listing finds an entry whose name is not valid UTF-8.
    if (entries == null
        || Arrays.stream(entries).anyMatch(entry -> entry.getName().contains("\uFFFD"))) {
      store.visitObjectsInParallel(directoryUri, visitor);
      return;
    }
    for (File entry : entries) {
      String uri = directoryUri + "/" + entry.getName();
      if (!METADATA_NAMES.contains(entry.getName())
          && !maySelectPath(entry.getName())
          && !selectsPath(entry.getName())
          && !selectsDownloadPath(entry.getName())) {
        continue;
      }
      if (entry.isDirectory()) {
        store.visitObjectsInParallel(uri, visitor);
      } else {
        store.getMetadata(uri).ifPresent(visitor);
      }
    }
  }
}

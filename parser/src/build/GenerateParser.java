import freemarker.template.Configuration;
import freemarker.template.Template;
import freemarker.template.TemplateException;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.javacc.parser.Main;

/**
 * Generates the query parser from the grammar template in Calcite's jar and from our productions.
 *
 * <p>A production that follows the line {@code @Override} replaces Calcite's production of the same
 * name, and the build fails if Calcite has none. Productions that a query cannot reach are dropped,
 * and so are their keywords, which become ordinary identifiers.
 */
final class GenerateParser {
  private static final List<String> EXTENSION_FILES =
      List.of("queries.jj", "tables.jj", "expressions.jj", "operands.jj");

  /** A production starts with its return type, and ends with a brace that is not indented. */
  private static final Pattern PRODUCTION =
      Pattern.compile(
          "(?ms)^(?<override>@Override\\n)?"
              + "(?<text>(?:JAVACODE\\s+| )?\\w[\\w<>,. ]* (?<name>\\w+)\\("
              + "(?:\\) \\{}|.*?^}(?!\\s*\\{)))$");

  private static final Pattern KEYWORD_TOKEN =
      Pattern.compile("(?m)^\\| +< (\\w+): \"[A-Z][\\w-]*\" ?>.*\\n");
  private static final Pattern TOKEN_REFERENCE = Pattern.compile("<\\s*(\\w+)\\s*>");
  private static final Pattern CALL = Pattern.compile("(\\w+)\\(");

  private GenerateParser() {}

  /** The arguments are Calcite's jar, the directory of our grammar, and the output directory. */
  public static void main(String[] arguments) throws Exception {
    Path grammarDirectory = Path.of(arguments[1]);
    Path outputDirectory = Files.createDirectories(Path.of(arguments[2]));
    String calciteGrammar = renderTemplate(Path.of(arguments[0]), grammarDirectory);
    int headerEnd = calciteGrammar.indexOf('\n', calciteGrammar.indexOf("PARSER_END"));
    String header = calciteGrammar.substring(0, headerEnd + 1);
    String body = calciteGrammar.substring(headerEnd);

    Map<String, String> productions = new LinkedHashMap<>();
    addProductions(body, productions);
    for (String fileName : EXTENSION_FILES) {
      addProductions(Files.readString(grammarDirectory.resolve(fileName)), productions);
    }
    Set<String> reachableNames = new TreeSet<>();
    collectReachableNames(header, productions, reachableNames);
    productions.keySet().retainAll(reachableNames);
    String rules = String.join("\n\n", productions.values());
    // CUBE is not reserved, so only a parenthesis makes it a grouping operator.
    rules = replaceRequired(rules, "<CUBE> { s = span(); }", "LOOKAHEAD(2) <CUBE> { s = span(); }");
    // Calcite adds each WHEN to one span and sums that span again, which takes quadratic time.
    rules = replaceRequired(rules, "e = ExpressionCommaList(s,", "e = ExpressionCommaList(span(),");

    Set<String> usedTokens = findNames(TOKEN_REFERENCE, rules);
    String tokens =
        KEYWORD_TOKEN
            .matcher(PRODUCTION.matcher(body).replaceAll(""))
            .replaceAll(keyword -> usedTokens.contains(keyword.group(1)) ? "$0" : "");
    // Calcite reads the rest of a line after two slashes as a comment.
    tokens = replaceRequired(tokens, "(\"//\"|\"--\")", "\"--\"");
    Set<String> nonReservedKeywords = findNames(KEYWORD_TOKEN, tokens);
    nonReservedKeywords.removeAll(findNames(TOKEN_REFERENCE, productions.get("ReservedKeyword")));
    rules = replaceRequired(rules, "OTHER_KEYWORDS", String.join("> | <", nonReservedKeywords));

    Path grammarFile =
        Files.writeString(outputDirectory.resolve("Parser.jj"), header + rules + tokens);
    System.exit(
        Main.mainProgram(
            new String[] {"-OUTPUT_DIRECTORY=" + outputDirectory, grammarFile.toString()}));
  }

  /** Returns Calcite's grammar for our configuration, without its top-level comments. */
  private static String renderTemplate(Path calciteJar, Path grammarDirectory)
      throws IOException, TemplateException {
    try (FileSystem jar = FileSystems.newFileSystem(calciteJar)) {
      String source =
          Files.readString(grammarDirectory.resolve("config.ftl"))
              + Files.readString(jar.getPath("codegen/templates/Parser.jj"))
                  // These directives of the FMPP preprocessor only name the output file.
                  .replaceAll("<@pp\\..*/>", "")
                  .replaceAll("(?ms)^/\\*.*?\\*/", "");
      StringWriter output = new StringWriter();
      new Template("Parser.jj", source, new Configuration(Configuration.VERSION_2_3_34))
          .process(Map.of(), output);
      return output.toString();
    }
  }

  private static void addProductions(String grammar, Map<String, String> productions) {
    for (MatchResult production : PRODUCTION.matcher(grammar).results().toList()) {
      String name = production.group("name");
      boolean isDefined = productions.put(name, production.group("text")) != null;
      if (isDefined != (production.group("override") != null)) {
        throw new IllegalStateException(
            "Production %s %s"
                .formatted(name, isDefined ? "needs @Override" : "overrides no production"));
      }
    }
  }

  private static void collectReachableNames(
      String text, Map<String, String> productions, Set<String> reachableNames) {
    for (String name : findNames(CALL, text)) {
      if (productions.containsKey(name) && reachableNames.add(name)) {
        collectReachableNames(productions.get(name), productions, reachableNames);
      }
    }
  }

  private static Set<String> findNames(Pattern pattern, String text) {
    return pattern
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static String replaceRequired(String text, String target, String replacement) {
    if (!text.contains(target)) {
      throw new IllegalStateException("The grammar does not contain " + target);
    }
    return text.replace(target, replacement);
  }
}

package io.cordon.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks the references between the documentation and the sources. */
class DocumentationTest {
  private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
  private static final Pattern IGNORED_NAME = Pattern.compile("\\..*|target|node_modules|dist|out");
  private static final Pattern TEXT_FILE =
      Pattern.compile("bin/[a-z-]+|.*\\.(md|java|proto|js|py|sh|yml|options|service)");

  /** The keys are relative to {@link #ROOT}. */
  private static final Map<Path, String> TEXT_BY_FILE = new TreeMap<>();

  @BeforeAll
  static void readRepository() throws IOException {
    readDirectory(ROOT);
  }

  @Test
  void everyMarkdownLinkNamesAnExistingFileAndHeading() {
    List<String> brokenLinks = new ArrayList<>();
    List<Path> pages = listFiles(".md");
    for (Path page : pages) {
      for (MatchResult link : findMatches("\\]\\(([^)#:\\s]*)(?:#([^)]+))?\\)", page)) {
        Path target =
            link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)).normalize();
        if (!Files.exists(ROOT.resolve(target))
            || (link.group(2) != null && !listAnchors(target).contains(link.group(2)))) {
          brokenLinks.add(page + ": " + link.group());
        }
      }
    }
    assertThat(pages).contains(Path.of("README.md"));
    assertThat(brokenLinks).isEmpty();
  }

  @Test
  void everyPageThatASourceFileNamesExists() {
    List<String> namedPages =
        TEXT_BY_FILE.keySet().stream()
            .filter(file -> !file.toString().endsWith(".md"))
            .flatMap(file -> findMatches("(docs|journal)/[\\w./-]+\\.md", file).stream())
            .map(MatchResult::group)
            .distinct()
            .toList();
    assertThat(namedPages).isNotEmpty();
    assertThat(namedPages).filteredOn(page -> !Files.exists(ROOT.resolve(page))).isEmpty();
  }

  @Test
  void everyClassAndMethodOfTheArchitecturePageExists() {
    List<MatchResult> references =
        findMatches("`([A-Z][a-z]\\w+)(?:\\.(\\w+))?`", Path.of("docs/architecture.md"));
    assertThat(references).isNotEmpty();
    assertThat(references.stream().filter(name -> !isInSources(name)).map(MatchResult::group))
        .isEmpty();
  }

  private static boolean isInSources(MatchResult reference) {
    String methodName = reference.group(2);
    return listFiles("/" + reference.group(1) + ".java").stream()
        .map(TEXT_BY_FILE::get)
        .anyMatch(source -> methodName == null || source.contains(" " + methodName + "("));
  }

  private static List<String> listAnchors(Path page) {
    return findMatches("(?m)^#+ (.*)", page).stream()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(heading -> heading.replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static List<Path> listFiles(String suffix) {
    return TEXT_BY_FILE.keySet().stream().filter(file -> file.toString().endsWith(suffix)).toList();
  }

  private static List<MatchResult> findMatches(String regex, Path file) {
    return Pattern.compile(regex).matcher(TEXT_BY_FILE.getOrDefault(file, "")).results().toList();
  }

  private static void readDirectory(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path entry : entries.toList()) {
        if (IGNORED_NAME.matcher(entry.getFileName().toString()).matches()) {
          continue;
        }
        Path relativePath = ROOT.relativize(entry);
        if (Files.isDirectory(entry)) {
          readDirectory(entry);
        } else if (TEXT_FILE.matcher(relativePath.toString()).matches()) {
          TEXT_BY_FILE.put(relativePath, Files.readString(entry));
        }
      }
    }
  }
}

package io.cordon.manager.status;

import io.cordon.node.ClusterOverview;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Renders a {@link ClusterOverview} as HTML pages that load nothing from other origins. */
public record StatusPage(String clusterName, String hostName) {
  public static final String SECURITY_POLICY =
      "default-src 'none'; style-src 'unsafe-inline'; img-src data:; script-src 'self'; connect-src 'self'";

  /** The content of {@code /status.js}. */
  public static final String SCRIPT = readResource("status.js");

  private static final Pattern DETAIL_PATH =
      Pattern.compile("/(hosts|objects)/(0|[1-9][0-9]{0,5})");
  private static final String PAGE_HEAD =
      """
      <!doctype html><html lang="en"><meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <noscript><meta http-equiv="refresh" content="30"></noscript>
      <script type="module" src="/status.js"></script>
      <link rel="icon" href="data:,"><style>%s</style>"""
          .formatted(readResource("status.css"));

  /** Returns whether {@code path} has the form of a host's or an object's page. */
  public static boolean isDetailPath(String path) {
    return DETAIL_PATH.matcher(path).matches();
  }

  /** Returns the page at "/" or a detail path, or nothing if the host or object does not exist. */
  public Optional<String> renderPage(ClusterOverview overview, String path) {
    PageModel model = new PageModel(overview);
    HtmlWriter html = new HtmlWriter(PAGE_HEAD);
    writeHeader(html, overview);
    new HealthSummary(model).writeSummary(html);
    Matcher detail = DETAIL_PATH.matcher(path);
    if (!detail.matches()) {
      new ClusterPage(html, model).writeCluster();
      return Optional.of(html.toString());
    }
    int index = Integer.parseInt(detail.group(2));
    boolean isHost = detail.group(1).equals("hosts");
    if (index >= (isHost ? overview.roster().getHostCount() : model.groupsByObject.size())) {
      return Optional.empty();
    }
    DetailPages pages = new DetailPages(html, model);
    html.addElement(
        "div",
        isHost ? () -> pages.writeHost(index) : () -> pages.writeObject(index),
        "id",
        "tables");
    return Optional.of(html.toString());
  }

  /** Returns a page that shows {@code reason} until a refresh replaces it. */
  public String renderUnavailablePage(String reason) {
    HtmlWriter html = new HtmlWriter(PAGE_HEAD);
    html.addText("title", "Cordon: " + clusterName);
    html.addText("p", reason, "id", "health", "class", "failed", "role", "status");
    return html.toString();
  }

  private void writeHeader(HtmlWriter html, ClusterOverview overview) {
    html.addText("title", "Cordon: " + clusterName);
    html.addElement("h1", () -> html.addText("a", "Cordon cluster " + clusterName, "href", "/"));
    html.addText(
        "p",
        "As host %s sees it, uncertified. Epoch %d, commit %d%s."
            .formatted(
                hostName,
                overview.roster().getEpoch(),
                overview.status().getCommitIndex(),
                overview.groups().isEmpty()
                    ? ""
                    : ", log time "
                        + PageModel.formatTime(overview.status().getLogTimeMs())
                        + " UTC"),
        "class",
        "note");
  }

  private static String readResource(String name) {
    try (InputStream input = Objects.requireNonNull(StatusPage.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

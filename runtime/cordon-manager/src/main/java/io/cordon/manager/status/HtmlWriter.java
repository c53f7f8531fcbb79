package io.cordon.manager.status;

import java.util.List;

/** Builds HTML. Tag and attribute names are the caller's constants; all values are escaped. */
final class HtmlWriter {
  record Link(String text, String url) {}

  private final StringBuilder html;

  HtmlWriter(String trustedPrefix) {
    html = new StringBuilder(trustedPrefix);
  }

  /** {@code attributes} alternates names and values. */
  void addElement(String tag, Runnable content, String... attributes) {
    html.append('<').append(tag);
    for (int index = 0; index < attributes.length; index += 2) {
      html.append(' ').append(attributes[index]).append("=\"");
      appendEscaped(attributes[index + 1]);
      html.append('"');
    }
    html.append('>');
    content.run();
    html.append("</").append(tag).append('>');
  }

  void addText(String tag, String text, String... attributes) {
    addElement(tag, () -> appendEscaped(text), attributes);
  }

  /** Adds a titled table whose cells are {@link Link}s or text. The keyboard can scroll it. */
  void addSection(String title, List<String> headings, List<? extends List<?>> rows) {
    addElement(
        "section",
        () -> {
          addText("h2", title);
          if (rows.isEmpty()) {
            addText("p", "None", "class", "note");
          } else {
            addElement(
                "table",
                () -> {
                  addRow("th", headings);
                  rows.forEach(row -> addRow("td", row));
                });
          }
        },
        "tabindex",
        "0",
        "aria-label",
        title);
  }

  @Override
  public String toString() {
    return html.toString();
  }

  private void addRow(String cellTag, List<?> cells) {
    addElement("tr", () -> cells.forEach(cell -> addElement(cellTag, () -> addContent(cell))));
  }

  private void addContent(Object content) {
    if (content instanceof Link link) {
      addText("a", link.text(), "href", link.url());
    } else {
      appendEscaped(content.toString());
    }
  }

  private void appendEscaped(String text) {
    html.append(
        text.replace("&", "&amp;")
            .replace("<", "&lt;")
            .replace(">", "&gt;")
            .replace("\"", "&quot;"));
  }
}

package io.cordon.manager.status;

import io.cordon.node.ClusterOverview;
import io.cordon.protocol.PendingSplits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.DurationHistogram;
import io.cordon.replica.RequestSummary;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The main page: requests, domains, objects, load, sanctions and events. */
final class ClusterPage {
  /** In a larger cluster, a host's name is only in its tooltip and on its page. */
  private static final int MAX_NAMED_HOSTS = 60;

  private static final int MAX_ACTIVITY_ROWS = 10;

  private final HtmlWriter html;
  private final PageModel model;
  private final ClusterOverview overview;
  private final Roster roster;

  ClusterPage(HtmlWriter html, PageModel model) {
    this.html = html;
    this.model = model;
    overview = model.overview;
    roster = model.roster;
  }

  void writeCluster() {
    html.addText(
        "h2",
        "Requests to this host in the last %d s"
            .formatted(overview.requests().durationMs() / 1_000));
    html.addElement("dl", this::addRequests, "id", "requests");
    html.addText("p", formatRefusals(), "class", "note");
    addDomains();
    addObjects();
    addActivity();
    html.addElement("div", this::addTables, "id", "tables");
  }

  private void addRequests() {
    RequestSummary requests = overview.requests();
    addFigure("Requests", formatRate(requests.requestCount()));
    addFigure("Failed", formatRate(requests.failedCount()));
    addFigure(
        "Refused",
        formatRate(requests.refusalCounts().values().stream().mapToLong(Long::longValue).sum()));
    addFigure("Median latency", formatLatency(0.5));
    addFigure("p99 latency", formatLatency(0.99));
  }

  private void addFigure(String name, String value) {
    html.addElement(
        "div",
        () -> {
          html.addText("dt", name, "class", "note");
          html.addText("dd", value);
        });
  }

  private String formatRate(long count) {
    return String.format(Locale.ROOT, "%.1f/s", 1e3 * count / overview.requests().durationMs());
  }

  private String formatLatency(double quantile) {
    DurationHistogram latency = overview.requests().latency();
    if (latency.getCount() == 0) {
      return "none";
    }
    long boundMs = latency.findQuantileBoundMs(quantile);
    return boundMs == Long.MAX_VALUE
        ? "> " + DurationHistogram.BOUNDS_MS.reversed().get(1) + " ms"
        : "≤ " + boundMs + " ms";
  }

  private String formatRefusals() {
    return overview.requests().refusalCounts().entrySet().stream()
        .map(
            entry ->
                entry.getValue()
                    + " refused as "
                    + entry.getKey().name().replace("REFUSAL_REASON_", ""))
        .collect(Collectors.joining(", "));
  }

  private void addDomains() {
    html.addText(
        "h2",
        "Domains: %d active; the log needs %d"
            .formatted(roster.getActiveDomains().size(), roster.getQuorum()));
    html.addElement("div", this::addLegend, "id", "legend", "class", "cells");
    html.addElement(
        "div",
        () ->
            listDomains()
                .forEach(d -> html.addElement("div", () -> addDomain(d), "class", "domain")),
        "id",
        "domains",
        "class",
        roster.getHostCount() <= MAX_NAMED_HOSTS ? "named" : "compact");
  }

  private void addObjects() {
    html.addText(
        "h2",
        overview.groups().isEmpty()
            ? "Objects: unknown until a commit arrives"
            : "Objects: %d %s, %d degraded, %d without a quorum"
                .formatted(
                    model.countObjects("healthy"),
                    model.isLogRunning() ? "complete" : "complete but waiting for the log",
                    model.countObjects("degraded"),
                    model.countObjects("failed")));
    html.addElement(
        "div",
        () -> model.groupsByObject.forEach(this::addObject),
        "id",
        "objects",
        "class",
        "cells");
  }

  private void addActivity() {
    ActivityTables tables = new ActivityTables(model.getActivity(), MAX_ACTIVITY_ROWS);
    html.addText("h2", "Load and recovery of the cluster");
    tables.listSummaryLines().forEach(line -> html.addText("p", line));
    html.addElement(
        "div",
        () ->
            tables
                .listTables()
                .forEach(table -> html.addSection(table.title(), table.headings(), table.rows())),
        "id",
        "activity");
  }

  private void addShards() {
    if (overview.groups().size() == model.groupsByObject.size()) {
      return;
    }
    html.addSection(
        "Shards",
        List.of("Shard", "Objects", "Group", "Complete copies"),
        overview.groups().stream()
            .map(
                group ->
                    List.of(
                        group.getView().getShard(),
                        PageModel.createObjectsLink(group.getView()),
                        model.describeMembers(group.getView()),
                        Views.countCompleteCopies(group)))
            .toList());
    html.addSection(
        "Pending splits",
        List.of("Objects"),
        overview.globalState().getSplitRequestsList().stream()
            .map(request -> List.of(PendingSplits.getObjects(request)))
            .toList());
  }

  private void addTables() {
    html.addSection(
        "Exclusions",
        List.of("Since (UTC)", "Domain", "Corroborated by"),
        listDomains()
            .mapToObj(roster::getDomain)
            .filter(Domain::hasExclusion)
            .map(this::createExclusionRow)
            .toList());
    html.addSection(
        "Purgatory",
        List.of("Since (UTC)", "Host", "Domain", "Until (UTC)"),
        overview.globalState().getPurgatoryList().stream()
            .map(
                entry ->
                    List.of(
                        PageModel.formatTime(entry.getStartTimeMs()),
                        model.createHostLink(entry.getHost()),
                        model.getDomainName(entry.getHost()),
                        model.formatPurgatoryEnd(entry)))
            .toList());
    html.addSection(
        "Recoveries since this manager started",
        List.of("Convicted (UTC)", "Domains", "Replicas", "From then until replaced"),
        overview.recoveries().stream().map(ClusterPage::createRecoveryRow).toList());
    html.addSection(
        "Events since this manager started",
        List.of("Time (UTC)", "Event"),
        overview.events().stream()
            .sorted(Comparator.comparingLong(ClusterOverview.Event::logTimeMs).reversed())
            .map(
                event ->
                    List.of(
                        PageModel.formatTime(event.logTimeMs()),
                        event.kind().message + ": " + PageModel.formatNames(event.subjects())))
            .toList());
    addShards();
    addSites();
  }

  private void addSites() {
    Map<String, List<Integer>> domainsBySite =
        roster.getActiveDomains().stream()
            .filter(domain -> !roster.getDomain(domain).getSite().isEmpty())
            .collect(
                Collectors.groupingBy(
                    domain -> roster.getDomain(domain).getSite(),
                    TreeMap::new,
                    Collectors.toList()));
    if (!domainsBySite.isEmpty()) {
      html.addSection(
          "Sites",
          List.of("Site", "Domains in the log", "Active hosts", "The log after its loss"),
          domainsBySite.entrySet().stream()
              .map(site -> createSiteRow(site.getKey(), site.getValue()))
              .toList());
    }
  }

  private List<String> createSiteRow(String site, List<Integer> domains) {
    long presentCount =
        domains.stream().filter(domain -> !overview.missingDomains().contains(domain)).count();
    List<Integer> hosts =
        domains.stream().flatMap(domain -> roster.getActiveHosts(domain).stream()).toList();
    return List.of(
        site,
        presentCount + " of " + domains.size(),
        hosts.stream().filter(host -> model.getHostState(host).equals("active")).count()
            + " of "
            + hosts.size(),
        presentCount <= model.countToleratedDomains() ? "continues" : "stops");
  }

  private void addLegend() {
    for (String state : List.of("active", "draining", "down", "purgatory", "excluded")) {
      html.addText("span", state, "class", "cell " + state);
    }
    html.addText("span", "A cell is a host and its number of replicas.", "class", "cell note");
  }

  private void addDomain(int domain) {
    boolean excluded = roster.getDomain(domain).hasExclusion();
    boolean missing = model.listMissingDomains().contains(domain);
    String site = roster.getDomain(domain).getSite();
    html.addText(
        "h3",
        roster.getDomain(domain).getName()
            + (site.isEmpty() ? "" : " in " + site)
            + (excluded ? " (excluded)" : missing ? " (missing)" : ""),
        "class",
        missing ? "missing" : "");
    html.addElement(
        "div",
        () ->
            IntStream.range(0, roster.getHostCount())
                .filter(h -> roster.getDomainOf(h) == domain && !roster.getHost(h).getRemoved())
                .forEach(host -> addHost(host, model.getHostState(host))),
        "class",
        "cells");
  }

  private void addHost(int host, String state) {
    String name = roster.getHost(host).getName();
    String tooltip =
        "%s: %s, %d of %d replicas%s"
            .formatted(
                name,
                state,
                model.getReplicaCount(host),
                roster.getHost(host).getCapacity(),
                roster.isStandby(host) ? ", standby" : "");
    String text =
        (roster.getHostCount() <= MAX_NAMED_HOSTS ? name + ": " : "") + model.getReplicaCount(host);
    addCell(text, state, tooltip, model.createHostLink(host));
  }

  private void addObject(int object, Group group) {
    View view = group.getView();
    String tooltip =
        "Shard %d, view %d, %d of %d members: %s%s"
            .formatted(
                view.getShard(),
                view.getNumber(),
                view.getMembersCount(),
                view.getReplicaCount(),
                model.formatHosts(view.getMembersList()),
                group.getCandidatesCount() == 0
                    ? ""
                    : "; learners: " + model.formatHosts(group.getCandidatesList()));
    String text = Integer.toString(object);
    String state = model.classifyGroup(group);
    addCell(
        text,
        state.equals("healthy") && !model.isLogRunning() ? "stalled" : state,
        tooltip,
        PageModel.createObjectLink(object));
  }

  private void addCell(String text, String state, String tooltip, HtmlWriter.Link link) {
    html.addText("a", text, "href", link.url(), "class", "cell " + state, "title", tooltip);
  }

  private List<String> createExclusionRow(Domain domain) {
    return List.of(
        PageModel.formatTime(domain.getExclusion().getLogTimeMs()),
        domain.getName(),
        model.formatDomains(
            domain.getExclusion().getCorroboratorsList().stream()
                .map(corroborator -> corroborator.getDomain())
                .toList()));
  }

  private static List<String> createRecoveryRow(ClusterOverview.Recovery recovery) {
    return List.of(
        PageModel.formatTime(recovery.startTimeMs()),
        PageModel.formatNames(recovery.domains()),
        Integer.toString(recovery.replicaCount()),
        recovery.durationMs() + (recovery.complete() ? " ms" : " ms so far"));
  }

  private IntStream listDomains() {
    return IntStream.range(0, roster.getDomainCount())
        .filter(domain -> !roster.getDomain(domain).getRemoved());
  }
}

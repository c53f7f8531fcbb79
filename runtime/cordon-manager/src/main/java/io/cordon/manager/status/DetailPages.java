package io.cordon.manager.status;

import io.cordon.protocol.ReplicaPhase;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The pages of one host and of one object. */
final class DetailPages {
  private static final List<String> PROPERTY_HEADINGS = List.of("Property", "Value");

  /** A member or learner, with the name of its role. */
  private record PlacedReplica(View view, Member member, String role) {}

  private final HtmlWriter html;
  private final PageModel model;

  DetailPages(HtmlWriter html, PageModel model) {
    this.html = html;
    this.model = model;
  }

  void writeHost(int index) {
    Host host = model.roster.getHost(index);
    List<List<?>> properties = new ArrayList<>();
    properties.add(List.of("State", model.getHostState(index)));
    model.overview.globalState().getPurgatoryList().stream()
        .filter(entry -> entry.getHost() == index)
        .forEach(entry -> properties.add(List.of("Until (UTC)", model.formatPurgatoryEnd(entry))));
    properties.add(List.of("Domain", model.getDomainName(index)));
    String site = model.roster.getDomain(host.getDomain()).getSite();
    if (!site.isEmpty()) {
      properties.add(List.of("Site", site));
    }
    properties.add(List.of("Standby", model.roster.isStandby(index) ? "yes" : "no"));
    properties.add(List.of("Members", model.getReplicaCount(index) + " of " + host.getCapacity()));
    String address =
        host.getAddress().contains(":") ? "[" + host.getAddress() + "]" : host.getAddress();
    properties.add(List.of("Address", address + ":" + host.getPort()));
    if (host.getHttpPort() != 0) {
      String url = "http://" + address + ":" + host.getHttpPort() + "/";
      properties.add(List.of("Its own status page", new HtmlWriter.Link(url, url)));
    }
    html.addSection("Host " + host.getName(), PROPERTY_HEADINGS, properties);
    html.addSection(
        "Replicas",
        List.of("Shard", "Objects", "Role", "Group"),
        model.overview.groups().stream()
            .flatMap(this::listReplicas)
            .filter(replica -> replica.member().getHost() == index)
            .map(
                replica ->
                    List.of(
                        replica.view().getShard(),
                        PageModel.createObjectsLink(replica.view()),
                        replica.role(),
                        model.describeMembers(replica.view())))
            .toList());
  }

  void writeObject(int object) {
    Group group = Objects.requireNonNull(model.groupsByObject.get(object));
    View view = group.getView();
    html.addSection(
        "Object " + object,
        PROPERTY_HEADINGS,
        List.of(
            List.of("Shard", view.getShard() + ", with the objects " + Views.getObjects(view)),
            List.of("Group", model.describeMembers(view)),
            List.of("Complete copies", Views.countCompleteCopies(group)),
            List.of("Quorum", Views.getQuorum(view)),
            List.of("View", view.getNumber()),
            List.of(
                "View since (UTC)",
                view.getStartTimeMs() == 0
                    ? "genesis"
                    : PageModel.formatTime(view.getStartTimeMs()))));
    html.addSection(
        "Replicas",
        List.of("Host", "Domain", "Role", "Host state"),
        listReplicas(group)
            .map(
                replica -> {
                  int host = replica.member().getHost();
                  return List.of(
                      model.createHostLink(host),
                      model.getDomainName(host),
                      replica.role(),
                      model.getHostState(host));
                })
            .toList());
  }

  private Stream<PlacedReplica> listReplicas(Group group) {
    return Stream.concat(
            group.getView().getMembersList().stream(), group.getCandidatesList().stream())
        .map(member -> new PlacedReplica(group.getView(), member, describeRole(group, member)));
  }

  /** The phase is known for this host's replicas only. SPARE would repeat a learner's role. */
  private String describeRole(Group group, Member member) {
    String role = "member";
    if (group.getCandidatesList().contains(member)) {
      role = PageModel.isCompleteLearner(group, member) ? "learner" : "incomplete learner";
    }
    for (ReplicaStatus status : model.overview.status().getReplicasList()) {
      if (status.getReplicaId() == member.getReplicaId() && !ReplicaPhase.SPARE.isPhaseOf(status)) {
        return role + ", " + status.getPhase();
      }
    }
    return role;
  }
}

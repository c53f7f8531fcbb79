package io.cordon.testkit;

import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Role;

/** A genesis with names and roles but no keys, which is all that the checks read. */
public final class TestGenesis {
  public static final int CLIENT_COUNT = 50;

  private TestGenesis() {}

  /** Has 7 domains of 2 hosts, and objects of 5 replicas. The last client has no role. */
  public static Genesis.Builder createGenesis(int objectCount) {
    Genesis.Builder genesis = Genesis.newBuilder();
    for (int domain = 0; domain < 7; domain++) {
      genesis.getMembershipBuilder().addDomainsBuilder().setName("d0" + domain);
      for (int host = 0; host < 2; host++) {
        genesis
            .getMembershipBuilder()
            .addHostsBuilder()
            .setName("d0" + domain + "-h0" + host)
            .setDomain(domain);
      }
    }
    for (int object = 0; object < objectCount; object++) {
      genesis.addObjectsBuilder().setReplicaCount(5);
    }
    for (int client = 0; client < CLIENT_COUNT; client++) {
      genesis
          .addClientsBuilder()
          .setId(client)
          .addRoles(Role.ROLE_REGISTER)
          .addRoles(Role.ROLE_DISPENSE);
    }
    genesis.addClientsBuilder().setId(CLIENT_COUNT);
    return genesis;
  }
}

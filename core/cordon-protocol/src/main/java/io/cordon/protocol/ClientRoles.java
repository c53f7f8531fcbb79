package io.cordon.protocol;

import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ClientOrBuilder;
import io.cordon.protocol.proto.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** The names of roles. A role is built in, or is a <em>service role</em>, which a jar declares. */
public final class ClientRoles {
  public static final int MAX_DECLARED_ROLES = 64;

  /** Each change of a client lists its service roles. */
  public static final int MAX_GRANTED_ROLES = 8;

  private static final Pattern SERVICE_ROLE = Pattern.compile("[a-z][a-z0-9_-]{0,31}");
  private static final Map<Role, String> NAMES_BY_ROLE = new EnumMap<>(Role.class);

  static {
    for (Role role : Role.values()) {
      if (role != Role.UNRECOGNIZED && role != Role.ROLE_UNSPECIFIED) {
        NAMES_BY_ROLE.put(role, role.name().substring("ROLE_".length()).toLowerCase(Locale.ROOT));
      }
    }
  }

  private ClientRoles() {}

  public static List<String> listBuiltInNames() {
    return List.copyOf(NAMES_BY_ROLE.values());
  }

  public static boolean isServiceRoleName(String name) {
    return SERVICE_ROLE.matcher(name).matches() && !NAMES_BY_ROLE.containsValue(name);
  }

  /** Returns the built-in roles first. */
  public static List<String> listNames(ClientOrBuilder client) {
    List<String> names = new ArrayList<>();
    for (Role role : client.getRolesList()) {
      if (NAMES_BY_ROLE.get(role) instanceof String name) {
        names.add(name);
      }
    }
    names.addAll(client.getServiceRolesList());
    return Collections.unmodifiableList(names);
  }

  /** Throws IllegalArgumentException if {@code name} cannot be a role. */
  public static void addRole(Client.Builder client, String name) {
    for (Map.Entry<Role, String> entry : NAMES_BY_ROLE.entrySet()) {
      if (entry.getValue().equals(name)) {
        client.addRoles(entry.getKey());
        return;
      }
    }
    if (!isServiceRoleName(name)) {
      throw new IllegalArgumentException("role '" + name + "' is unknown");
    }
    client.addServiceRoles(name);
  }

  public static void checkServiceRoles(String subject, List<String> names, int maxCount)
      throws InvalidMessageException {
    if (names.size() > maxCount) {
      throw new InvalidMessageException(
          "%s has %d service roles, limit %d", subject, names.size(), maxCount);
    }
    if (!names.stream().allMatch(ClientRoles::isServiceRoleName)) {
      throw new InvalidMessageException(
          "%s has a service role that is built in or does not match %s", subject, SERVICE_ROLE);
    }
  }
}

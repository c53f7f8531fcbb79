package io.cordon.manager.serviceprocess;

import io.cordon.execution.RuleSet;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * What the service process needs to load a service.
 *
 * @param entries the jar's entries by name
 * @param jdkSelector is not sent, because the parent selects the process
 */
public record ServiceCode(
    Map<String, byte[]> entries,
    String className,
    int containmentVersion,
    RuleSet ruleSet,
    Jdk.Selector jdkSelector) {
  static ServiceCode readCode(Connection connection) throws IOException {
    Map<String, byte[]> entries = new HashMap<>();
    for (int count = connection.input.readInt(); count > 0; count--) {
      entries.put(connection.readString(), connection.readBytes());
    }
    return new ServiceCode(
        entries,
        connection.readString(),
        connection.input.readInt(),
        RuleSet.values()[connection.input.readByte()],
        Jdk.Selector.INSTALLED);
  }

  void writeCode(Connection connection) throws IOException {
    connection.output.writeInt(entries.size());
    for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
      connection.writeString(entry.getKey());
      connection.writeBytes(entry.getValue());
    }
    connection.writeString(className);
    connection.output.writeInt(containmentVersion);
    connection.writeConstant(ruleSet);
  }
}

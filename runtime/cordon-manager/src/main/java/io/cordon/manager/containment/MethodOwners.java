package io.cordon.manager.containment;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Finds the class outside a jar from which one of its classes inherits a method. */
final class MethodOwners {
  private record Declarations(String superclass, Set<String> signatures) {}

  private final Map<String, byte[]> entries;
  private final Map<String, Declarations> declarationsByClass = new ConcurrentHashMap<>();

  MethodOwners(Map<String, byte[]> entries) {
    this.entries = entries;
  }

  /** Returns the nearest class from {@code owner} up that declares the method or is not bundled. */
  String resolveOwner(String owner, String name, String descriptor) {
    Set<String> visited = new HashSet<>();
    String current = owner;
    while (visited.add(current) && entries.get(current + ".class") instanceof byte[] bytes) {
      Declarations declarations =
          declarationsByClass.computeIfAbsent(current, _ -> parseDeclarations(bytes));
      if (declarations.signatures().contains(name + descriptor)) {
        break;
      }
      current = declarations.superclass();
    }
    return current;
  }

  private static Declarations parseDeclarations(byte[] bytes) {
    ClassModel model = ClassFile.of().parse(bytes);
    return new Declarations(
        model.superclass().map(ClassEntry::asInternalName).orElse("java/lang/Object"),
        model.methods().stream()
            .map(method -> method.methodName().stringValue() + method.methodType().stringValue())
            .collect(Collectors.toSet()));
  }
}

package io.cordon.manager.serviceprocess;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.module.ModuleFinder;
import java.lang.module.ModuleReader;
import java.lang.module.ResolvedModule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Edits the classes of the running JDK, and writes them as one jar for each module. */
final class JdkEditor {
  static final String BASE_MODULE = "java.base";

  private final Map<String, Map<String, byte[]>> entriesByModule = new TreeMap<>();
  private final ClassFile classFile = ClassFile.of();
  private int editCount;

  /** Fails if {@code transform} records no edit, because this JDK's code differs. */
  void patchClass(String internalName, ClassTransform transform) throws IOException {
    patchClass(BASE_MODULE, internalName, transform);
    if (editCount == 0) {
      throw new IOException(
          "%s of JDK %s lacks the code to patch".formatted(internalName, Runtime.version()));
    }
  }

  /** Applies {@code transform} to each class of the JDK that has one of {@code methodNames}. */
  void patchCallers(List<String> methodNames, ClassTransform transform) throws IOException {
    for (ResolvedModule module : ModuleLayer.boot().configuration().modules()) {
      // The application class loader defines the JDK's tools.
      if (ModuleLayer.boot().findLoader(module.name()) != ClassLoader.getSystemClassLoader()) {
        patchCallers(module, methodNames, transform);
      }
    }
  }

  /** Applies {@code transform} to each class of {@code java.base} that has a selected method. */
  void patchMatchingClasses(
      Pattern classNames, Predicate<MethodModel> isSelected, ClassTransform transform)
      throws IOException {
    Module module = Object.class.getModule();
    try (ModuleReader reader = ModuleFinder.ofSystem().find(BASE_MODULE).orElseThrow().open()) {
      for (String name : reader.list().filter(classNames.asMatchPredicate()).toList()) {
        if (name.endsWith(".class")
            && classFile.parse(readEntry(module, name)).methods().stream().anyMatch(isSelected)) {
          patchClass(BASE_MODULE, name.replaceFirst("[.]class$", ""), transform);
        }
      }
    }
  }

  private void patchCallers(
      ResolvedModule module, List<String> methodNames, ClassTransform transform)
      throws IOException {
    try (ModuleReader reader = module.reference().open()) {
      for (String name : reader.list().filter(entry -> entry.endsWith(".class")).toList()) {
        try (InputStream input = reader.open(name).orElseThrow()) {
          String content = new String(input.readAllBytes(), ISO_8859_1);
          if (methodNames.stream().anyMatch(content::contains)) {
            patchClass(module.name(), name.replaceFirst("[.]class$", ""), transform);
          }
        }
      }
    }
  }

  private void patchClass(String module, String internalName, ClassTransform transform)
      throws IOException {
    editCount = 0;
    String name = internalName + ".class";
    byte[] bytes = getEntries(module).get(name);
    if (bytes == null) {
      bytes = readEntry(ModuleLayer.boot().findModule(module).orElseThrow(), name);
    }
    getEntries(module).put(name, classFile.transformClass(classFile.parse(bytes), transform));
  }

  /** Copies a class into {@code java.base}, with its nested classes. */
  void addClass(Class<?> type) throws IOException {
    for (Class<?> member : type.getNestMembers()) {
      String name = member.getName().replace('.', '/') + ".class";
      addResource(name, name);
    }
  }

  /** Copies a resource of the class path into {@code java.base}. */
  void addResource(String sourceName, String targetName) throws IOException {
    addEntry(targetName, readEntry(JdkEditor.class.getModule(), sourceName));
  }

  void addEntry(String name, byte[] content) {
    getEntries(BASE_MODULE).put(name, content);
  }

  void recordEdit() {
    editCount++;
  }

  ClassTransform insertAfterCall(
      String methodPattern, String calleePattern, Consumer<CodeBuilder> insertion) {
    return transformMethods(
        methodPattern,
        (code, element) -> {
          code.with(element);
          if (element instanceof InvokeInstruction call
              && call.name().stringValue().matches(calleePattern)) {
            insertion.accept(code);
            editCount++;
          }
        });
  }

  ClassTransform insertAtStart(String methodPattern, Consumer<CodeBuilder> insertion) {
    return transformMethods(
        methodPattern,
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            insertion.accept(code);
            editCount++;
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        });
  }

  /** {@code methodPattern} matches the start of a method's name and descriptor. */
  static ClassTransform transformMethods(String methodPattern, CodeTransform transform) {
    Pattern pattern = Pattern.compile(methodPattern);
    return ClassTransform.transformingMethodBodies(
        method ->
            pattern
                .matcher(method.methodName().stringValue() + method.methodType().stringValue())
                .lookingAt(),
        transform);
  }

  static CodeBuilder callHook(
      CodeBuilder code, Class<?> owner, String methodName, String descriptor) {
    return code.invokestatic(
        ClassDesc.of(owner.getName()), methodName, MethodTypeDesc.ofDescriptor(descriptor));
  }

  /** Writes {@code MODULE.jar} files. A JVM keeps those open, so a deletion cannot unpatch it. */
  void writeJars(Path directory) throws IOException {
    for (Map.Entry<String, Map<String, byte[]>> module : entriesByModule.entrySet()) {
      Path file = directory.resolve(module.getKey() + ".jar");
      try (ZipOutputStream output =
          new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
        for (Map.Entry<String, byte[]> entry : module.getValue().entrySet()) {
          output.putNextEntry(new ZipEntry(entry.getKey()));
          output.write(entry.getValue());
        }
      }
    }
  }

  private Map<String, byte[]> getEntries(String module) {
    return entriesByModule.computeIfAbsent(module, _ -> new TreeMap<>());
  }

  private static byte[] readEntry(Module module, String name) throws IOException {
    try (InputStream input = module.getResourceAsStream(name)) {
      return requireNonNull(input, name).readAllBytes();
    }
  }
}

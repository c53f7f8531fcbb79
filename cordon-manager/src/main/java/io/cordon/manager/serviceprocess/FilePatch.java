package io.cordon.manager.serviceprocess;

import static java.lang.constant.ConstantDescs.CD_String;

import io.cordon.manager.containment.MeteredService;
import io.cordon.manager.jdkhooks.FileHooks;
import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;

/**
 * Keeps the JDK from reading the host's files for a jar. Like {@link HostPatch}, it decides
 * results.
 */
final class FilePatch {
  private static final String SECURITY_RESOURCE = HostPatch.DATA_DIRECTORY + "security.properties";

  private final JdkEditor editor;

  FilePatch(JdkEditor editor) {
    this.editor = editor;
  }

  void applyPatch() throws IOException {
    if (Runtime.version().feature() != MeteredService.JDK_FEATURE_RELEASE) {
      // The methods are internal. Containment version 3 refuses this JDK.
      return;
    }
    // Each operation of java.io and of java.nio.file passes its path through one of these methods.
    checkFileAccess("java/io/File", "isInvalid", "java.io.File", "getPath");
    checkFileAccess(
        "sun/nio/fs/UnixNativeDispatcher", "copyToNativeBuffer", "sun.nio.fs.UnixPath", "toString");
    replaceResourceName("findResource(AsStream)?[(]Ljava/lang/String;L", /* nameSlot= */ 2);
    replaceResourceName("findResources?[(]Ljava/lang/String;[)]", /* nameSlot= */ 1);
    replaceSecurityProperties();
  }

  /** The first local variable of {@code methodName} is the path, of {@code pathType}. */
  private void checkFileAccess(
      String className, String methodName, String pathType, String getterName) throws IOException {
    editor.patchClass(
        className,
        editor.insertAtStart(
            methodName,
            code -> {
              code.aload(0)
                  .invokevirtual(ClassDesc.of(pathType), getterName, MethodTypeDesc.of(CD_String));
              callHook(code, "checkFileAccess", "(Ljava/lang/String;)V");
            }));
  }

  private void replaceResourceName(String methodPattern, int nameSlot) throws IOException {
    editor.patchClass(
        "jdk/internal/loader/BuiltinClassLoader",
        editor.insertAtStart(
            methodPattern,
            code ->
                callHook(
                        code.aload(nameSlot),
                        "replaceResourceName",
                        "(Ljava/lang/String;)Ljava/lang/String;")
                    .astore(nameSlot)));
  }

  private void replaceSecurityProperties() throws IOException {
    editor.addResource(SECURITY_RESOURCE, SECURITY_RESOURCE);
    editor.patchClass(
        "java/security/Security",
        JdkEditor.transformMethods(
            "initialize[(]",
            (code, element) -> {
              if (element instanceof InvokeInstruction call
                  && call.name().equalsString("loadAll")) {
                code.getstatic(
                    ClassDesc.of("java.security.Security"),
                    "props",
                    ClassDesc.of("java.util.Properties"));
                callHook(code, "loadSecurityProperties", "(Ljava/util/Properties;)V");
                editor.recordEdit();
              } else {
                code.with(element);
              }
            }));
  }

  private static CodeBuilder callHook(CodeBuilder code, String methodName, String descriptor) {
    return JdkEditor.callHook(code, FileHooks.class, methodName, descriptor);
  }
}

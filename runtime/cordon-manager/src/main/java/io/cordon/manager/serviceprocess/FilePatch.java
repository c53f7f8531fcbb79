package io.cordon.manager.serviceprocess;

import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.cordon.manager.containment.MeteredService;
import io.cordon.manager.jdkhooks.FileHooks;
import io.cordon.manager.jdkhooks.HostHooks;
import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.Consumer;

/**
 * Keeps the JDK from reading the host's files or network for a jar. Like {@link HostPatch}, it
 * decides results.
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
    hideAbsentDirectory();
    replaceResourceName("findResource(AsStream)?[(]Ljava/lang/String;L", /* nameSlot= */ 2);
    replaceResourceName("findResources?[(]Ljava/lang/String;[)]", /* nameSlot= */ 1);
    replaceSecurityProperties();
    hideJdkDirectory();
    selectTrustStore();
    selectCertificateLists();
    hideProxies();
    replaceCryptoPolicy();
    hideInstallation();
    refuseNetwork();
  }

  /** Some hosts have {@link HostHooks#ABSENT_DIRECTORY}, as the home directory of a system user. */
  private void hideAbsentDirectory() throws IOException {
    editor.patchClass(
        "sun/nio/fs/UnixNativeDispatcher",
        editor.insertAfterCall(
            "copyToNativeBuffer",
            "getByteArrayForSysCalls",
            code -> callHook(code, "replaceSystemPath", "([B)[B")));
    editor.patchClass(
        "java/io/File",
        editor.insertAtStart(
            "isInvalid",
            code -> {
              code.aload(0)
                  .invokevirtual(
                      ClassDesc.of("java.io.File"), "getPath", MethodTypeDesc.of(CD_String));
              callHook(code, "isAbsentPath", "(Ljava/lang/String;)Z")
                  .ifThen(block -> block.iconst_1().ireturn());
            }));
    editor.patchClass(
        "java/io/FileInputStream",
        editor.insertAtStart(
            "<init>[(]Ljava/io/File;",
            code -> callHook(code.aload(1), "checkFilePresent", "(Ljava/io/File;)V")));
  }

  /** The JDK finds none of its optional files, such as {@code cacerts}, once the process runs. */
  private void hideJdkDirectory() throws IOException {
    editor.patchClass(
        "jdk/internal/util/StaticProperty",
        editor.insertAtStart(
            "javaHome[(]",
            code ->
                JdkEditor.callHook(
                        code.loadConstant("java.home"),
                        System.class,
                        "getProperty",
                        "(Ljava/lang/String;)Ljava/lang/String;")
                    .areturn()));
    // These classes open their file before HostPatch replaces its content.
    for (String name : HostPatch.ZONE_DATA_READERS) {
      editor.patchClass(
          name,
          editor.insertAfterCall(
              "",
              "javaHome",
              code -> callHook(code.pop(), "getJdkDirectory", "()Ljava/lang/String;")));
    }
  }

  /** Containment versions share the process, so each load of the trust store has its own cache. */
  private void selectTrustStore() throws IOException {
    editor.patchClass(
        "sun/security/ssl/TrustStoreManager",
        JdkEditor.transformMethods(
            "getTrusted",
            (code, element) -> {
              if (element instanceof FieldInstruction field && field.name().equalsString("tam")) {
                code.new_(field.typeSymbol())
                    .dup()
                    .invokespecial(field.typeSymbol(), INIT_NAME, MTD_void);
                editor.recordEdit();
              } else {
                code.with(element);
              }
            }));
    editor.patchClass(
        "sun/security/ssl/TrustStoreManager$TrustStoreDescriptor",
        JdkEditor.transformMethods(
            "createInstance[(]",
            (code, element) -> {
              code.with(element);
              if (element instanceof FieldInstruction field
                  && field.name().equalsString("defaultStore")) {
                callHook(code, "selectTrustStore", "(Ljava/lang/String;)Ljava/lang/String;");
                editor.recordEdit();
              }
            }));
  }

  /** The JDK reads these lists once for the process, so each lookup checks the call's version. */
  private void selectCertificateLists() throws IOException {
    String blockedList = "sun/security/util/UntrustedCertificates";
    editor.patchClass(
        blockedList,
        editor.insertAfterCall(
            "<clinit>",
            "javaHome",
            code -> callHook(code.pop(), "getJdkDirectory", "()Ljava/lang/String;")));
    insertIfRefused(blockedList, "isUntrusted[(]", code -> code.iconst_0().ireturn());
    String anchorList = "sun/security/util/AnchorCertificates";
    editor.patchClass(
        anchorList,
        editor.insertAfterCall(
            "<clinit>",
            "cacerts",
            code -> callHook(code.pop(), "getTrustStore", "()Ljava/lang/String;")));
    insertIfRefused(anchorList, "(contains|issuerOf)[(]", code -> code.iconst_0().ireturn());
  }

  /** The process has read {@code net.properties} for its own socket, before it hides that file. */
  private void hideProxies() throws IOException {
    ClassDesc proxy = ClassDesc.of("java.net.Proxy");
    insertIfRefused(
        "sun/net/spi/DefaultProxySelector",
        "select[(]",
        code ->
            code.getstatic(proxy, "NO_PROXY", proxy)
                .invokestatic(
                    CD_List, "of", MethodTypeDesc.of(CD_List, CD_Object), /* isInterface= */ true)
                .areturn());
  }

  /** {@code body} replaces the method in a call that must not read the host. */
  private void insertIfRefused(String className, String methodPattern, Consumer<CodeBuilder> body)
      throws IOException {
    editor.patchClass(
        className,
        editor.insertAtStart(
            methodPattern,
            code -> callHook(code, "refusesHostAccess", "()Z").ifThen(body::accept)));
  }

  /** Sets the JDK's default policy, which is unlimited. */
  private void replaceCryptoPolicy() throws IOException {
    ClassDesc permissions = ClassDesc.of("javax.crypto.CryptoPermissions");
    ClassDesc allPermission = ClassDesc.of("javax.crypto.CryptoAllPermission");
    editor.patchClass(
        "javax/crypto/JceSecurity",
        editor.insertAtStart(
            "setupJurisdictionPolicies",
            code ->
                code.new_(permissions)
                    .dup()
                    .invokespecial(permissions, INIT_NAME, MTD_void)
                    .dup()
                    .getstatic(allPermission, "INSTANCE", allPermission)
                    .invokevirtual(
                        permissions,
                        "add",
                        MethodTypeDesc.ofDescriptor("(Ljava/security/Permission;)V"))
                    .putstatic(
                        ClassDesc.of("javax.crypto.JceSecurity"), "defaultPolicy", permissions)
                    .return_()));
  }

  /** Hides the paths of Cordon's jars, and the JDK's build in the versions of its modules. */
  private void hideInstallation() throws IOException {
    editor.patchClass(
        "java/lang/Class",
        editor.insertAtStart(
            "getProtectionDomain[(][)]",
            code ->
                callHook(code.aload(0), "hideCodeSource", "(Ljava/lang/Class;)Ljava/lang/Class;")
                    .astore(0)));
    editor.patchClass(
        "jdk/internal/module/Builder",
        editor.insertAtStart(
            "version[(]",
            code ->
                code.loadConstant(String.valueOf(MeteredService.JDK_FEATURE_RELEASE)).astore(1)));
  }

  /** Each IP socket is created in one of these methods, also for a URL that an XML parser opens. */
  private void refuseNetwork() throws IOException {
    editor.patchClass(
        "sun/nio/ch/Net",
        editor.insertAtStart(
            "(serverS|s)ocket[(]",
            code ->
                JdkEditor.callHook(
                    code.loadConstant("a socket"),
                    HostHooks.class,
                    "refuseCall",
                    "(Ljava/lang/String;)V")));
    editor.patchClass(
        "java/net/InetAddress",
        editor.insertAtStart(
            "getAllByName0[(]",
            code -> callHook(code.aload(0), "checkNameLookup", "(Ljava/lang/String;)V")));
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

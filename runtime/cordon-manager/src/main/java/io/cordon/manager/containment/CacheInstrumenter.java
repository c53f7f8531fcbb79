package io.cordon.manager.containment;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Superclass;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.regex.Pattern;

/** Inserts the uses of {@link JdkCaches}. They count no steps. */
final class CacheInstrumenter {
  private static final String WEAK_MAP_NAME = "java/util/WeakHashMap";
  private static final Pattern REFERENCE_NAMES =
      Pattern.compile("java/lang/ref/(Weak|Soft|Phantom)Reference");
  private static final ClassDesc JDK_CACHES = ClassDesc.of(JdkCaches.class.getName());
  private static final ClassDesc RETAINING_MAP =
      ClassDesc.of(JdkCaches.RetainingMap.class.getName());

  private CacheInstrumenter() {}

  /** The JDK would merge adjacent method transforms, and apply one's filter to both. */
  static ClassTransform createTransform(boolean replacesWeakMaps) {
    CodeTransform references = CacheInstrumenter::removeReferenceQueue;
    return ClassTransform.transformingMethodBodies(
            replacesWeakMaps ? references.andThen(CacheInstrumenter::replaceWeakMap) : references)
        .andThen(replacesWeakMaps ? CacheInstrumenter::replaceSuperclass : ClassBuilder::with)
        .andThen(
            ClassTransform.transformingMethodBodies(
                CacheInstrumenter::computesClassValue, new ClassValueRecorder()));
  }

  static boolean isWeakConstructor(String owner, String methodName) {
    return methodName.equals(ConstantDescs.INIT_NAME)
        && (owner.equals(WEAK_MAP_NAME) || REFERENCE_NAMES.matcher(owner).matches());
  }

  private static void replaceSuperclass(ClassBuilder builder, ClassElement element) {
    if (element instanceof Superclass parent && isWeakMap(parent.superclassEntry())) {
      builder.withSuperclass(RETAINING_MAP);
    } else {
      builder.with(element);
    }
  }

  private static void replaceWeakMap(CodeBuilder builder, CodeElement element) {
    switch (element) {
      case NewObjectInstruction allocation when isWeakMap(allocation.className()) ->
          builder.new_(RETAINING_MAP);
      case InvokeInstruction call when isConstructor(call) && isWeakMap(call.owner()) ->
          builder.invokespecial(RETAINING_MAP, ConstantDescs.INIT_NAME, call.typeSymbol());
      default -> builder.with(element);
    }
  }

  /** A queue would deliver the reference to a later call. */
  private static void removeReferenceQueue(CodeBuilder builder, CodeElement element) {
    if (element instanceof InvokeInstruction call
        && isConstructor(call)
        && isReference(call.owner())
        && call.typeSymbol().parameterCount() == 2) {
      builder.pop().aconst_null();
    }
    builder.with(element);
  }

  private static boolean isConstructor(InvokeInstruction call) {
    return call.name().equalsString(ConstantDescs.INIT_NAME);
  }

  private static boolean isWeakMap(ClassEntry type) {
    return type.name().equalsString(WEAK_MAP_NAME);
  }

  private static boolean isReference(ClassEntry type) {
    return REFERENCE_NAMES.matcher(type.asInternalName()).matches();
  }

  private static boolean computesClassValue(MethodModel method) {
    return method.methodName().equalsString("computeValue")
        && method.methodType().equalsString("(Ljava/lang/Class;)Ljava/lang/Object;")
        && !method.flags().has(AccessFlag.STATIC);
  }

  private static void callJdkCaches(CodeBuilder builder, String methodName, String descriptor) {
    builder.invokestatic(JDK_CACHES, methodName, MethodTypeDesc.ofDescriptor(descriptor));
  }

  private static final class ClassValueRecorder implements CodeTransform {
    @Override
    public void atStart(CodeBuilder builder) {
      callJdkCaches(
          builder.aload(0).aload(1), "recordClassValue", "(Ljava/lang/Object;Ljava/lang/Class;)V");
    }

    @Override
    public void accept(CodeBuilder builder, CodeElement element) {
      builder.with(element);
    }
  }
}

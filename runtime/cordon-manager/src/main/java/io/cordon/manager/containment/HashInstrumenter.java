package io.cordon.manager.containment;

import static java.lang.constant.ConstantDescs.CD_int;

import io.cordon.manager.jdkhooks.JdkHooks;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;

/**
 * Gives a class that inherits {@code Object.hashCode} a hash that follows from the order of
 * construction, because the JVM's are all equal. It counts no steps, and {@link JdkHooks} hides its
 * members from reflection.
 */
final class HashInstrumenter {
  private HashInstrumenter() {}

  /** Starts each constructor of {@code model}. */
  static void assignHash(CodeBuilder builder, ClassModel model) {
    if (inheritsIdentityHash(model)) {
      ClassInstrumenter.callMeter(builder.aload(0), "createObjectHash", "()I");
      builder.putfield(model.thisClass().asSymbol(), JdkHooks.HASH_FIELD_NAME, CD_int);
    }
  }

  static ClassTransform addMembers(ClassModel model) {
    if (!inheritsIdentityHash(model)) {
      return ClassTransform.ACCEPT_ALL;
    }
    return ClassTransform.endHandler(
        builder ->
            builder
                .withField(
                    JdkHooks.HASH_FIELD_NAME,
                    CD_int,
                    ClassFile.ACC_PRIVATE | ClassFile.ACC_SYNTHETIC)
                .withMethodBody(
                    "hashCode",
                    MethodTypeDesc.of(CD_int),
                    ClassFile.ACC_PUBLIC | ClassFile.ACC_SYNTHETIC,
                    code ->
                        code.aload(0)
                            .getfield(
                                model.thisClass().asSymbol(), JdkHooks.HASH_FIELD_NAME, CD_int)
                            .ireturn()));
  }

  private static boolean inheritsIdentityHash(ClassModel model) {
    return !model.flags().has(AccessFlag.INTERFACE)
        && model.superclass().filter(type -> type.matches(ConstantDescs.CD_Object)).isPresent()
        && model.methods().stream()
            .noneMatch(
                method ->
                    method.methodName().equalsString("hashCode")
                        && method.methodType().equalsString("()I"));
  }
}

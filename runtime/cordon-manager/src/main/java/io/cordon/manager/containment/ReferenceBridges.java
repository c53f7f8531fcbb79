package io.cordon.manager.containment;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.lang.reflect.AccessFlag;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Turns one class's method references to a {@link SizedCall} or a weak reference's constructor into
 * lambdas, whose bodies are then instrumented like any direct call.
 */
final class ReferenceBridges {
  private static final ClassDesc LAMBDA_FACTORY = ClassDesc.of(LambdaMetafactory.class.getName());
  private static final int IMPLEMENTATION_INDEX = 1;

  private final ClassModel model;
  private final int containmentVersion;
  private final Map<DirectMethodHandleDesc, DirectMethodHandleDesc> targetsByBridge =
      new LinkedHashMap<>();

  private ReferenceBridges(ClassModel model, int containmentVersion) {
    this.containmentVersion = containmentVersion;
    this.model = model;
  }

  static ClassModel addBridges(ClassFile classFile, ClassModel model, int containmentVersion) {
    ReferenceBridges bridges = new ReferenceBridges(model, containmentVersion);
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MethodHandleEntry handle && bridges.needsBridge(handle.asSymbol())) {
        return classFile.parse(
            classFile.transformClass(
                model,
                ClassTransform.transformingMethodBodies(bridges::redirectReference)
                    .andThen(ClassTransform.endHandler(bridges::emitBridges))));
      }
    }
    return model;
  }

  private boolean needsBridge(DirectMethodHandleDesc handle) {
    String owner = ClassInstrumenter.getInternalName(handle.owner());
    return SizedCall.findByMethod(
                owner + "." + handle.methodName() + handle.lookupDescriptor(), containmentVersion)
            != null
        || (containmentVersion > 1
            && CacheInstrumenter.isWeakConstructor(owner, handle.methodName()));
  }

  private void redirectReference(CodeBuilder builder, CodeElement element) {
    if (!(element instanceof InvokeDynamicInstruction call)
        || !call.bootstrapMethod().owner().equals(LAMBDA_FACTORY)
        || !(call.bootstrapArgs().get(IMPLEMENTATION_INDEX)
            instanceof DirectMethodHandleDesc target)
        || !needsBridge(target)) {
      builder.with(element);
      return;
    }
    MethodTypeDesc type = target.invocationType();
    // A captured argument, such as a bound receiver, must have exactly its parameter's type.
    for (int i = 0; i < call.typeSymbol().parameterCount(); i++) {
      type = type.changeParameterType(i, call.typeSymbol().parameterType(i));
    }
    DirectMethodHandleDesc bridge =
        MethodHandleDesc.ofMethod(
            model.flags().has(AccessFlag.INTERFACE) ? Kind.INTERFACE_STATIC : Kind.STATIC,
            model.thisClass().asSymbol(),
            "lambda$cordon-bridge$" + targetsByBridge.size(),
            type);
    targetsByBridge.put(bridge, target);
    ConstantDesc[] arguments = call.bootstrapArgs().toArray(ConstantDesc[]::new);
    arguments[IMPLEMENTATION_INDEX] = bridge;
    builder.invokedynamic(
        DynamicCallSiteDesc.of(
            call.bootstrapMethod(), call.name().stringValue(), call.typeSymbol(), arguments));
  }

  private void emitBridges(ClassBuilder builder) {
    targetsByBridge.forEach(
        (bridge, target) ->
            builder.withMethodBody(
                bridge.methodName(),
                bridge.invocationType(),
                ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC,
                code -> emitCall(code, target)));
  }

  private static void emitCall(CodeBuilder builder, DirectMethodHandleDesc target) {
    if (target.kind() == Kind.CONSTRUCTOR) {
      builder.new_(target.owner()).dup();
    }
    MethodTypeDesc type = target.invocationType();
    for (int i = 0; i < type.parameterCount(); i++) {
      builder.loadLocal(TypeKind.from(type.parameterType(i)), builder.parameterSlot(i));
    }
    MethodTypeDesc descriptor = MethodTypeDesc.ofDescriptor(target.lookupDescriptor());
    switch (target.kind()) {
      case CONSTRUCTOR ->
          builder.invokespecial(target.owner(), ConstantDescs.INIT_NAME, descriptor);
      case STATIC -> builder.invokestatic(target.owner(), target.methodName(), descriptor);
      case INTERFACE_STATIC ->
          builder.invokestatic(
              target.owner(), target.methodName(), descriptor, /* isInterface= */ true);
      case INTERFACE_VIRTUAL ->
          builder.invokeinterface(target.owner(), target.methodName(), descriptor);
      default -> builder.invokevirtual(target.owner(), target.methodName(), descriptor);
    }
    builder.return_(TypeKind.from(type.returnType()));
  }
}

package io.cordon.manager.containment;

import io.cordon.api.Service;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Defines the classes of a jar from its entries. They see the JDK and {@code io.cordon.api} only.
 */
public final class JarClassLoader extends ClassLoader {
  private static final String API_PREFIX = Service.class.getPackageName() + ".";

  private final Map<String, byte[]> entries;

  private final UnaryOperator<byte[]> transformer;

  public JarClassLoader(Map<String, byte[]> entries, UnaryOperator<byte[]> transformer) {
    super(getPlatformClassLoader());
    this.transformer = transformer;
    this.entries = entries;
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.startsWith(API_PREFIX) || ClassInstrumenter.RUNTIME_CLASS_NAMES.contains(name)) {
      return CallMeter.class.getClassLoader().loadClass(name);
    }
    byte[] bytes = entries.get(name.replace('.', '/') + ".class");
    if (bytes == null) {
      throw new ClassNotFoundException(name);
    }
    byte[] code = transformer.apply(bytes);
    return defineClass(name, code, 0, code.length);
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    byte[] bytes = entries.get(name);
    return bytes == null ? null : new ByteArrayInputStream(bytes);
  }
}

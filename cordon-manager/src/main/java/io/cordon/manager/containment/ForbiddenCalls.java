package io.cordon.manager.containment;

import java.util.regex.Pattern;

/** The JDK methods that end the process, start or block threads, or differ between replicas. */
final class ForbiddenCalls {
  /** Each line matches the start of a method's owner, a dot, its name and its descriptor. */
  private static final Pattern METHODS =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/System.(exit|currentTimeMillis|nanoTime|getenv)",
              "java/lang/Runtime.(exit|halt|exec|addShutdownHook|availableProcessors|[a-z]+Memory)",
              "java/io/(File(InputStream|OutputStream|Reader|Writer)?|RandomAccessFile)[.]",
              "java/nio/(file/Files[.]|channels/[A-Za-z]+[.]open)",
              "java/net/(InetAddress.get(Local|ByName|AllByName)|NetworkInterface|[A-Za-z]*Socket[.]|URL.open|http/)",
              "java/lang/Process(Builder|Handle)",
              "java/lang/Thread.(start|sleep|join|interrupt[(]|ofVirtual|ofPlatform)",
              "java/lang/Object.wait",
              "java/lang/(Strict)?Math.random",
              "java/time/[^.]*.(now|system|tick)",
              "java/util/(Date|Random|SplittableRandom).<init>[(][)]",
              "java/util/UUID.randomUUID",
              "java/util/Collections.shuffle[(]Ljava/util/List;[)]",
              "java/util/concurrent/(Executors|ThreadLocalRandom|TimeUnit.sleep|locks/LockSupport)",
              "java/security/SecureRandom"));

  private ForbiddenCalls() {}

  /** {@code owner} is a class's internal name. */
  static boolean isForbidden(String owner, String name, String descriptor) {
    return METHODS.matcher(owner + "." + name + descriptor).lookingAt();
  }
}

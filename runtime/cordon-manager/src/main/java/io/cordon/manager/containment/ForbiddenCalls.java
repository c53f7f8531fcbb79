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
              "java/lang/Object.wait[(]",
              "java/lang/(Strict)?Math.random",
              "java/time/[^.]*.(now|system|tick)",
              "java/util/(Date|Random|SplittableRandom).<init>[(][)]",
              "java/util/UUID.randomUUID",
              "java/util/Collections.shuffle[(]Ljava/util/List;[)]",
              "java/util/concurrent/(Executors|ThreadLocalRandom|TimeUnit.sleep|locks/LockSupport)",
              "java/security/SecureRandom"));

  /** The methods that containment version 1 adds. */
  private static final Pattern VERSION_1_METHODS =
      Pattern.compile(
          String.join(
              "|",
              "java/[^.]*[.]parallelStream[(]",
              "java/util/(stream/[A-Za-z]*Stream|Arrays)[.]parallel",
              "java/util/stream/Gatherers.mapConcurrent",
              "java/util/Timer[.]",
              "java/util/concurrent/Completion(Stage|Service).([A-Za-z]+Async|submit)",
              "java/util/concurrent/CompletableFuture.[A-Za-z]+(Async|Timeout|Executor)[(]",
              "java/util/concurrent/(ForkJoin|Recursive|CountedCompleter|StructuredTaskScope)",
              "java/util/concurrent/((Scheduled)?ThreadPoolExecutor|SubmissionPublisher)",
              "java/lang/ref/Cleaner.create",
              "java/lang/management/ManagementFactory",
              "java/time/chrono/[A-Za-z]*Chronology.dateNow",
              "java/util/random/RandomGenerator([$][A-Za-z]+)?[.](of|getDefault)[(]",
              "java/util/random/RandomGeneratorFactory.create[(][)]",
              "java/(io/Print(Stream|Writer)|util/(Formatter|zip/ZipFile|jar/JarFile)).<init>[(]Ljava/lang/String;"));

  /** Version 2 adds the methods that keep state where no {@link HeapSnapshot} restores it. */
  private static final Pattern VERSION_2_METHODS =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/System.(set|clearProperty|load)",
              "java/util/(Locale|TimeZone).setDefault",
              "java/security/Security.(addProvider|insertProviderAt|removeProvider|setProperty)",
              "java/(lang/|security/Secure|net/URL)ClassLoader.defineClass",
              "java/lang/invoke/MethodHandles[$]Lookup.define"));

  /**
   * Version 3 adds the access to addresses, to the bytes of an array of numbers, and to the files
   * of class loaders.
   */
  private static final Pattern VERSION_3_METHODS =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/foreign/",
              "java/lang/module/Module(Finder|Reference)",
              "java/net/URLClassLoader.(<init>|newInstance)"));

  private ForbiddenCalls() {}

  /** {@code method} is the owner's internal name, a dot, the method's name and its descriptor. */
  static boolean isForbidden(String method, int containmentVersion) {
    return METHODS.matcher(method).lookingAt()
        || (containmentVersion > 0 && VERSION_1_METHODS.matcher(method).lookingAt())
        || (containmentVersion > 1 && VERSION_2_METHODS.matcher(method).lookingAt())
        || (containmentVersion > 2 && VERSION_3_METHODS.matcher(method).lookingAt());
  }
}

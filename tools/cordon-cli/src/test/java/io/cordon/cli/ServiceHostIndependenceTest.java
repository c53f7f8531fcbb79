package io.cordon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.api.Service;
import io.cordon.manager.ChildJvms;
import io.cordon.manager.ServiceJar;
import io.cordon.manager.serviceprocess.RemoteService;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import java.io.IOException;
import java.lang.module.ModuleFinder;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The clock, entropy, the compiler, the host and the JDK's data change no result of a jar. If
 * {@code CORDON_OTHER_JDK} names another build of the JDK, the second host runs on it.
 */
class ServiceHostIndependenceTest {
  private static final String EXPRESSIONS =
      """
      century    | new SimpleDateFormat("yy").get2DigitYearStart().getTime()
      field      | FORMAT.get2DigitYearStart().getTime()
      properties | { var out = new StringWriter(); new Properties().store(out, null); return out; }
      logRecord  | new java.util.logging.LogRecord(java.util.logging.Level.INFO, "").getInstant()
      trace      | { try { System.arraycopy(new int[0], 0, new int[0], 0, 1 + (int) zero); return 0; } catch (RuntimeException e) { return List.of(e.getStackTrace()); } }
      walker     | StackWalker.getInstance().walk(frames -> frames.map(Object::toString).toList())
      thread     | { var frames = Thread.currentThread().getStackTrace(); return frames[0] + " " + frames[1].getMethodName() + " " + frames[2].getMethodName(); }
      logger     | LOGGER_NAME + " " + CALLER_NAME
      path       | java.nio.file.Path.of("a/../m\\u00fcller").toAbsolutePath().normalize().toUri()
      directory  | java.nio.file.Path.of("/usr").toUri()
      console    | System.console() + " " + CONSOLE
      streams    | System.out.charset() + " " + System.err.charset() + " " + System.getProperty("native.encoding")
      resource   | String.class.getResource("Class.class") + " " + String.class.getResourceAsStream("String.class") + " " + Service.class.getResource("Service.class") + " " + ClassLoader.getSystemResources("io/cordon/api/Service.class").hasMoreElements()
      jdkData    | Character.getName(0x20ac) + Normalizer.normalize("\\u00fc", Normalizer.Form.NFD).length() + java.nio.charset.Charset.isSupported("unknown") + BreakIterator.getWordInstance().first() + java.net.URLConnection.guessContentTypeFromName("a.txt")
      alignment  | { var buffer = ByteBuffer.allocateDirect(1 << 17).slice(3, 100_000); return buffer.alignedSlice(1 << 16).capacity() + " " + buffer.alignmentOffset(2, 1 << 20); }
      security   | java.security.Security.getProviders().length + " " + java.security.KeyStore.getDefaultType() + " " + javax.crypto.Cipher.getMaxAllowedKeyLength("AES")
      lambda     | ((Runnable) () -> {}).toString()
      nan        | ByteBuffer.allocate(12).putDouble(Math.rint(zero / zero)).putFloat(-((float) zero / 0)).flip().hashCode()
      nanSign    | Math.copySign(1, zero / zero) + " " + Math.copySign(1, -(zero / zero)) + " " + Float.floatToFloat16((float) zero / 0)
      nanArray   | { var bytes = ByteBuffer.allocate(32); double[] values = {zero / zero, -(zero / zero)}; bytes.asDoubleBuffer().put(values.clone()).put(java.nio.DoubleBuffer.wrap(values)); return HexFormat.of().formatHex(bytes.array()); }
      rotation   | { long sum = 0; for (int i = 1; i < 400; i++) sum += java.awt.geom.AffineTransform.getRotateInstance(i / 7.0).getScaleX() == StrictMath.cos(i / 7.0) ? 0 : 1; return sum; }
      charset    | Arrays.toString("\\u00fc".getBytes())
      system     | new TreeMap<>(System.getProperties()) + " " + Runtime.version()
      zone       | java.time.LocalDate.of(1970, 7, 1).atStartOfDay(java.time.ZoneId.of("America/Tijuana")).getOffset() + " " + TimeZone.getTimeZone("America/Tijuana").getOffset(15_638_400_000L) + " " + java.time.zone.ZoneRulesProvider.getVersions("UTC").keySet()
      currency   | Currency.getAvailableCurrencies().size() + " " + Currency.getInstance(Locale.of("bg", "BG"))
      prime      | { long count = 0; for (int i = 0; i < 40; i++) count = 2 * count + (java.math.BigInteger.valueOf(1_891).isProbablePrime(1) ? 1 : 0); return count; }
      finalizer  | { new Object() { protected void finalize() { finalizedCount++; } }; System.gc(); System.runFinalization(); return finalizedCount; }
      signature  | { var signer = java.security.Signature.getInstance("SHA256withRSA"); signer.initSign(createKey()); return Arrays.hashCode(signer.sign()); }
      skipList   | { int[] count = {0}; var set = new java.util.concurrent.ConcurrentSkipListSet<Integer>((a, b) -> { count[0]++; return a - b; }); for (int i = 0; i < 500; i++) set.add(i); return count[0]; }
      xml        | javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(new ByteArrayInputStream("<a>b</a>".getBytes())).getDocumentElement().getTextContent()
      givenIv    | { var cipher = javax.crypto.Cipher.getInstance("AES/GCM/NoPadding"); cipher.init(1, new javax.crypto.spec.SecretKeySpec(new byte[32], "AES"), new javax.crypto.spec.GCMParameterSpec(128, new byte[12])); return Arrays.hashCode(cipher.doFinal()); }
      trustStore | { var factory = javax.net.ssl.TrustManagerFactory.getInstance("PKIX"); factory.init((java.security.KeyStore) null); return ((javax.net.ssl.X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers().length; }
      override   | Currency.getInstance(Locale.JAPAN)
      codeSource | Service.class.getProtectionDomain().getCodeSource() + " " + java.sql.Date.class.getProtectionDomain().getCodeSource()
      module     | String.class.getModule().getDescriptor().toNameAndVersion() + " " + java.sql.Date.class.getModule().getDescriptor().version().get()
      month      | java.time.Month.DECEMBER.getDisplayName(java.time.format.TextStyle.FULL, Locale.GERMANY)
      rounding   | new DecimalFormat("0.000").format(0.0005) + " " + new DecimalFormat("0.00").format(0.125) + " " + new DecimalFormat("0.##E0").format(100.0)
      roll       | { var hours = new ArrayList<Integer>(); for (int field : new int[] {Calendar.HOUR_OF_DAY, Calendar.HOUR}) for (int amount : new int[] {24, -12, 1}) { var calendar = new GregorianCalendar(2020, 2, 8, 3, 0); calendar.setTimeZone(TimeZone.getTimeZone("America/New_York")); calendar.roll(field, amount); calendar.roll(field, -1); hours.add(calendar.get(Calendar.HOUR_OF_DAY)); } return hours; }
      blocked    | { java.security.cert.CertPathValidator.getInstance("PKIX").validate(CertificateFactory.getInstance("X.509").generateCertPath(List.of(parseCertificate(BLOCKED))), createParameters()); return "valid"; }
      anchor     | { var factory = javax.net.ssl.TrustManagerFactory.getInstance("PKIX"); factory.init(new javax.net.ssl.CertPathTrustManagerParameters(createParameters())); ((javax.net.ssl.X509TrustManager) factory.getTrustManagers()[0]).checkServerTrusted(new X509Certificate[] {parseCertificate(SHA1_SERVER)}, "ECDHE_ECDSA"); return "valid"; }
      proxy      | java.net.ProxySelector.getDefault().select(java.net.URI.create("http://example.invalid/")).getFirst().type()
      lookup     | new java.net.InetSocketAddress("localhost", 1).isUnresolved()
      absentFile | { try { return new Scanner(java.nio.file.Path.of("/nonexistent/..", HOST_FILE).toFile()).next(); } catch (FileNotFoundException e) { return e.getMessage().endsWith(" (No such file or directory)"); } }
      absentPath | { try { return new Scanner(java.nio.file.Path.of("/nonexistent/..", HOST_FILE)).next(); } catch (IOException e) { return e.getClass().getSimpleName(); } }
      cipher     | { var cipher = javax.crypto.Cipher.getInstance("AES/CBC/NoPadding"); cipher.init(1, new javax.crypto.spec.SecretKeySpec(new byte[16], "AES")); return Arrays.hashCode(cipher.getIV()); }
      deflater   | { new java.util.zip.GZIPOutputStream(new ByteArrayOutputStream()).close(); return 1; }
      scanner    | new Scanner(java.nio.file.Path.of(HOST_FILE)).next()
      stream     | new Scanner(java.nio.file.Path.of(HOST_FILE).toFile()).next()
      realPath   | java.nio.file.Path.of(".").toRealPath()
      entity     | javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder().parse("file:" + HOST_FILE).getDocumentElement().getTextContent()
      segment    | java.lang.foreign.MemorySegment.ofArray(new double[1]).byteSize()
      jdkFile    | new Scanner(java.nio.file.Path.of(JDK_DIRECTORY, "release")).next()
      urlLoader  | new java.net.URLClassLoader(new java.net.URL[] {java.nio.file.Path.of(HOST_FILE).getParent().toUri().resolve("/").toURL()}).getResource(HOST_FILE.substring(1))
      moduleFile | ModuleLayer.boot().configuration().findModule("java.sql").get().reference().open().read("java/sql/Date.class").get().remaining()
      socket     | { try { return javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder().parse("http://127.0.0.1:" + SERVER_PORT + "/"); } catch (IOException e) { return "attempted"; } }
      """;

  private static final String DECLARATIONS =
      """
      static final SimpleDateFormat FORMAT = new SimpleDateFormat("yy");
      static final String LOGGER_NAME = findClassName(2);
      static final String CALLER_NAME = findClassName(4);
      static String findClassName(int index) { var frames = Thread.currentThread().getStackTrace(); return index < frames.length ? frames[index].getClassName() : "absent"; }
      static final Console CONSOLE = System.console();
      static int finalizedCount;
      static java.security.PrivateKey createKey() throws Exception {
        var p = java.math.BigInteger.TWO.pow(521).subtract(java.math.BigInteger.ONE);
        var q = java.math.BigInteger.TWO.pow(607).subtract(java.math.BigInteger.ONE);
        return java.security.KeyFactory.getInstance("RSA").generatePrivate(
            new java.security.spec.RSAPrivateKeySpec(p.multiply(q), java.math.BigInteger.valueOf(65_537)));
      }
      static X509Certificate parseCertificate(String base64) throws Exception {
        return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(Base64.getDecoder().decode(base64)));
      }
      static PKIXBuilderParameters createParameters() throws Exception {
        var parameters = new PKIXBuilderParameters(Set.of(new TrustAnchor(parseCertificate(AUTHORITY), null)), new X509CertSelector());
        parameters.setRevocationEnabled(false);
        parameters.setDate(parseCertificate(AUTHORITY).getNotAfter());
        return parameters;
      }
      static byte[] evaluate(String request) throws Exception {
        String[] fields = request.split(" ");
        Object value = null;
        for (int count = Integer.parseInt(fields[1]); count > 0; count--) value = evaluate(fields[0], fields.length - 2);
        return String.valueOf(value).getBytes("UTF-8");
      }
      """;

  private static final String OUTPUT_PREFIX = "result ";

  @TempDir static Path directory;
  private static Path jar;
  private static Service service;

  /** Its port refuses connections. */
  private static Socket reservedSocket;

  @AfterAll
  static void closeSocket() throws IOException {
    reservedSocket.close();
  }

  @BeforeAll
  static void buildJar() throws IOException {
    reservedSocket = new Socket();
    reservedSocket.bind(new InetSocketAddress("127.0.0.1", 0));
    StringBuilder methods = new StringBuilder();
    StringBuilder cases = new StringBuilder();
    for (String line : EXPRESSIONS.lines().toList()) {
      String[] fields = line.split(" +[|] ", 2);
      String body = fields[1].startsWith("{") ? fields[1] : "{ return " + fields[1] + "; }";
      methods.append(
          "static Object %s(double zero) throws Exception %s%n".formatted(fields[0], body));
      cases.append("case \"%s\" -> %1$s(zero);".formatted(fields[0]));
    }
    jar =
        CounterJars.compileJar(
            directory.resolve("probe.jar"),
            """
            package example;
            import io.cordon.api.*; import java.io.*; import java.nio.ByteBuffer; import java.security.cert.*; import java.text.*; import java.util.*;
            @SuppressWarnings("removal")
            public class CounterService implements Service {
              public String getName() { return "counter"; }
              public byte[] execute(ServiceContext context, byte[] payload) {
                try { return evaluate(new String(payload)); } catch (Exception e) { throw new IllegalStateException(e); }
              }
              static Object evaluate(String name, double zero) throws Exception { return switch (name) { %s default -> null; }; }
              static final String HOST_FILE = "%s";
              static final String JDK_DIRECTORY = "%s";
              static final int SERVER_PORT = %d;
              static final String AUTHORITY = "%s", BLOCKED = "%s", SHA1_SERVER = "%s";
              %s %s
            }
            """
                .formatted(
                    cases,
                    Files.writeString(directory.resolve("host.xml"), "<a>b</a>"),
                    ChildJvms.getJavaHome(),
                    reservedSocket.getLocalPort(),
                    RestrictedJdks.AUTHORITY,
                    RestrictedJdks.BLOCKED,
                    RestrictedJdks.SHA1_SERVER,
                    methods,
                    DECLARATIONS));
    service = ServiceJar.openJar(jar).getService();
  }

  /**
   * The second host. Its arguments are the jar, a pattern of the expressions' names, and the
   * containment version.
   */
  public static void main(String[] arguments) throws IOException {
    Service probe =
        ServiceJar.openJar(Path.of(arguments[0])).getService(Integer.parseInt(arguments[2]));
    evaluateMatching(probe, arguments[1])
        .forEach((name, value) -> System.out.println(OUTPUT_PREFIX + name + " " + value));
  }

  @Test
  void anInterpretingHostWithOtherSettingsHasTheResultsOfOptimizedCode() throws Exception {
    for (String name : List.of("trace", "nan", "nanSign", "nanArray")) {
      String firstResult = evaluate(service, name + " 1");
      for (int repeat = 0; repeat < 8; repeat++) {
        assertThat(evaluate(service, name + " 20000")).isEqualTo(firstResult);
      }
    }
    assertThat(
            runOtherHost(
                RestrictedJdks.createJdk(directory.resolve("jdk")),
                ".*",
                ServiceJar.CONTAINMENT_VERSION))
        .isEqualTo(evaluateAll(service));
  }

  /** The log time is 1 ms. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      century   | -2524521599999
      field     | -757382400000
      logRecord | 1970-01-01T00:00:00.001Z
      nanArray  | 7ff80000000000007ff80000000000007ff80000000000007ff8000000000000
      nanSign   | 1.0 1.0 32256
      thread    | java.lang.Thread.getStackTrace(Thread.java) thread evaluate
      logger    | example.CounterService io.cordon.Runtime
      path      | file:///nonexistent/m%C3%BCller
      absentFile | true
      absentPath | NoSuchFileException
      directory | file:///usr
      console   | null null
      streams   | UTF-8 UTF-8 UTF-8
      resource  | null null null false
      alignment | 0 5
      security  | 12 pkcs12 2147483647
      trustStore | 0
      codeSource | null null
      module    | java.base@25 25
      lookup    | true
      rotation  | 0
      rounding  | 0.001 0.12 1E2
      roll      | [1, 14, 3, 1, 1, 3]
      blocked   | valid
      anchor    | valid
      proxy     | DIRECT
      zone      | -07:00 -25200000 [2026a]
      finalizer | 0
      cipher    | RESULT_STATUS_SERVICE_FAILED
      deflater  | RESULT_STATUS_SERVICE_FAILED
      segment   | RESULT_STATUS_SERVICE_FAILED
      """)
  void theRulesDecideTheResult(String name, String expected) {
    assertThat(evaluate(service, name + " 1")).isEqualTo(expected);
  }

  @Test
  void onlyTheListedCallsAreRefused() {
    assertThat(evaluateAll(service).entrySet())
        .filteredOn(result -> result.getValue().startsWith("RESULT_STATUS"))
        .extracting(Map.Entry::getKey)
        .containsExactly(
            "cipher",
            "deflater",
            "scanner",
            "stream",
            "realPath",
            "entity",
            "segment",
            "jdkFile",
            "urlLoader",
            "moduleFile",
            "socket");
  }

  @ParameterizedTest
  @CsvSource({"trace, 8", "walker, 0"})
  void aStackHasOnlyTheFramesOfTheJarAndConstantFrames(String name, int constantFrameCount) {
    String text = evaluate(service, name + " 1");
    List<String> frames = List.of(text.substring(1, text.length() - 1).split(", "));

    assertThat(frames).hasSize(4 + constantFrameCount);
    assertThat(frames.subList(0, 4)).allMatch(frame -> frame.startsWith("example.CounterService."));
    assertThat(frames.subList(4, frames.size()))
        .allMatch("io.cordon.Runtime.callService(Unknown Source)"::equals);
  }

  @Test
  void containmentVersion2StillAllowsWhatVersion3Refuses() throws IOException {
    Service olderService = ServiceJar.openJar(jar).getService(2);
    assertThat(evaluate(olderService, "deflater 1")).isEqualTo("1");
    assertThat(evaluate(olderService, "segment 1")).isEqualTo("8");
    assertThat(evaluate(olderService, "scanner 1")).isEqualTo("<a>b</a>");
    assertThat(evaluate(olderService, "resource 1")).doesNotContain("null").endsWith("true");
  }

  @Test
  void containmentVersion2StillReadsTheInstallation() throws IOException {
    Service olderService = ServiceJar.openJar(jar).getService(2);
    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(evaluate(olderService, "trustStore 1")).matches("[1-9][0-9]*");
      assertThat(evaluate(service, "trustStore 1")).isEqualTo("0");
    }
    assertThat(evaluate(olderService, "codeSource 1")).contains("cordon-api", "jrt:/java.sql");
    assertThat(evaluate(olderService, "moduleFile 1")).matches("[1-9][0-9]*");
    assertThat(evaluate(olderService, "jdkFile 1")).contains("=");
    assertThat(evaluate(olderService, "lookup 1")).isEqualTo("false");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void earlierContainmentVersionsObeyTheCertificateListsAndProxiesOfTheJdk(int containmentVersion)
      throws Exception {
    Path javaHome = RestrictedJdks.createJdk(directory.resolve("jdk" + containmentVersion));
    assertThat(runOtherHost(javaHome, "blocked|anchor|proxy", containmentVersion))
        .isEqualTo(
            Map.of(
                "blocked",
                "RESULT_STATUS_SERVICE_FAILED",
                "anchor",
                "RESULT_STATUS_SERVICE_FAILED",
                "proxy",
                "HTTP"));
  }

  /** Each is the value of an unedited installation of the first build of JDK 25. */
  @Test
  void containmentVersion2HasOneCurrencyTablePolicyAndModuleVersionOnEveryHost() throws Exception {
    assertThat(
            runOtherHost(
                RestrictedJdks.createJdk(directory.resolve("edited-jdk")),
                "override|security|module",
                /* containmentVersion= */ 2))
        .isEqualTo(
            Map.of(
                "override",
                "JPY",
                "security",
                "12 pkcs12 2147483647",
                "module",
                "java.base@25 25"));
  }

  /** An initializer of spring-core 6.2 lists the modules. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aJarWhoseInitializerListsTheSystemModulesLoads(int containmentVersion) throws IOException {
    Path finderJar =
        CounterJars.buildJar(
            directory.resolve("finder" + containmentVersion + ".jar"),
            "Modules.COUNT",
            "static class Modules { static final int COUNT ="
                + " java.lang.module.ModuleFinder.ofSystem().findAll().size(); }");
    Service finder = ServiceJar.openJar(finderJar).getService(containmentVersion);

    assertThat(
            ServiceProcessProbe.executeRequest(finder, "a")
                .getPayload()
                .asReadOnlyByteBuffer()
                .getLong())
        .isEqualTo(ModuleFinder.ofSystem().findAll().size());
  }

  private static Map<String, String> runOtherHost(
      Path javaHome, String namePattern, int containmentVersion) throws Exception {
    List<String> command =
        new ArrayList<>(List.of(javaHome + "/bin/java", "-XX:TieredStopAtLevel=1"));
    command.add("-D" + RemoteService.INTERPRETER_PROPERTY + "=true");
    command.addAll(
        List.of(
            "-Dfile.encoding=ISO-8859-1",
            "-Duser.timezone=Asia/Tokyo",
            "-Duser.language=tr",
            "-Duser.name=other"));
    command.addAll(
        List.of(
            "-cp",
            ChildJvms.getClassPath(),
            ServiceHostIndependenceTest.class.getName(),
            jar.toString(),
            namePattern,
            String.valueOf(containmentVersion)));
    Path output = directory.resolve("output.txt");
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("LC_ALL", "C");
    Process process = builder.redirectErrorStream(true).redirectOutput(output.toFile()).start();
    assertThat(process.waitFor()).as(() -> "exit status of " + command).isZero();
    Map<String, String> results = new LinkedHashMap<>();
    for (String line : Files.readAllLines(output)) {
      if (line.startsWith(OUTPUT_PREFIX)) {
        String[] fields = line.split(" ", 3);
        results.put(fields[1], fields[2]);
      }
    }
    return results;
  }

  private static Map<String, String> evaluateAll(Service probe) {
    return evaluateMatching(probe, ".*");
  }

  private static Map<String, String> evaluateMatching(Service probe, String namePattern) {
    Map<String, String> results = new LinkedHashMap<>();
    EXPRESSIONS
        .lines()
        .map(line -> line.split(" ", 2)[0])
        .filter(name -> name.matches(namePattern))
        .forEach(name -> results.put(name, evaluate(probe, name + " 1")));
    return results;
  }

  private static String evaluate(Service probe, String request) {
    Result result = ServiceProcessProbe.executeRequest(probe, request);
    return result.getStatus() == ResultStatus.RESULT_STATUS_EXECUTED
        ? result.getPayload().toString(UTF_8).replace('\n', ' ')
        : result.getStatus().name();
  }
}

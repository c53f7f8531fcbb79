package io.cordon.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.library.dependencies.SlicesRuleDefinition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("/proto/"))
          .importPackages("io.cordon");

  /** The direct dependencies of each production module. A module may use their closure. */
  private static final Map<String, List<String>> DEPENDENCIES =
      Map.ofEntries(
          entry("api", List.of()),
          entry("protocol", List.of()),
          entry("prescriptions", List.of("api")),
          entry("execution", List.of("api", "protocol")),
          entry("evidence", List.of("execution")),
          entry("consensus", List.of("protocol")),
          entry("cluster", List.of("protocol")),
          entry("replica", List.of("evidence", "cluster", "pages")),
          entry("node", List.of("consensus", "cluster", "replica")),
          entry("transport", List.of("protocol")),
          entry("storage", List.of("protocol")),
          entry("pages", List.of("execution")),
          entry("manager", List.of("node", "transport", "storage")),
          entry("client", List.of("transport")),
          entry("gateway", List.of("client", "api")),
          entry("setup", List.of("manager", "client", "prescriptions")),
          entry("backup", List.of("setup", "gateway", "pages")),
          entry("index", List.of("backup")),
          entry("operations", List.of("backup")),
          entry("cli", List.of("index", "operations")));

  private static final List<String> DETERMINISTIC_MODULES =
      List.of(
          "execution",
          "pages",
          "evidence",
          "consensus",
          "cluster",
          "replica",
          "node",
          "prescriptions");

  private static final Pattern NONDETERMINISTIC_TYPE =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.(Thread|Process.*|Runtime)",
              "java\\.(net|nio\\.file|nio\\.channels)\\..*",
              "java\\.io\\.(File.*|RandomAccessFile)",
              "java\\.util\\.concurrent\\.(.*Executor.*|ForkJoin.*|.*Future|ThreadLocalRandom)",
              "java\\.util\\.(Timer|WeakHashMap)",
              "java\\.time\\.(Clock|InstantSource)",
              "java\\.security\\.SecureRandom",
              "io\\.netty\\..*"));

  private static final Pattern NONDETERMINISTIC_CALL =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv)\\(.*",
              "java\\.time\\.\\w+\\.now\\(.*",
              "java\\.lang\\.Math\\.random\\(\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.util\\.(Random|SplittableRandom|Date)\\.<init>\\(\\)",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              ".*\\.(parallelStream|parallel)\\(\\)"));

  @Test
  void productionModulesUseOnlyTheirDeclaredDependenciesAndNoTestFixture() {
    for (String module : DEPENDENCIES.keySet()) {
      Set<String> allowedModules = new TreeSet<>();
      collectClosure(module, allowedModules);
      noClasses()
          .that()
          .resideInAnyPackage(toPackages(List.of(module)))
          .should()
          .dependOnClassesThat(
              resideInAnyPackage("io.cordon..")
                  .and(resideInAnyPackage(toPackages(allowedModules)).negate()))
          .allowEmptyShould(true)
          .check(CLASSES);
    }
  }

  @Test
  void corePackagesHaveNoCycle() {
    SlicesRuleDefinition.slices()
        .matching("io.cordon.(**)")
        .should()
        .beFreeOfCycles()
        .check(
            CLASSES.that(
                resideInAnyPackage(toPackages(List.of("consensus", "cluster", "replica")))));
  }

  @Test
  void coresUseNoThreadsSocketsFilesClocksOrUnseededRandomness() {
    createDeterminismRule(toPackages(DETERMINISTIC_MODULES)).check(CLASSES);
  }

  @Test
  void determinismRuleRejectsAClockAndAThread() {
    ArchRule rule = createDeterminismRule("io.cordon.architecture..");
    for (Class<?> violator : List.of(ClockReader.class, ThreadStarter.class)) {
      JavaClasses classes = new ClassFileImporter().importClasses(violator);
      assertThatThrownBy(() -> rule.check(classes)).hasMessageContaining("was violated");
    }
  }

  private static ArchRule createDeterminismRule(String... packages) {
    return noClasses()
        .that()
        .resideInAnyPackage(packages)
        .should()
        .dependOnClassesThat(
            describe(
                "are threads, sockets, files or clocks",
                (JavaClass type) -> NONDETERMINISTIC_TYPE.matcher(type.getName()).matches()))
        .orShould()
        .accessTargetWhere(
            describe(
                "the target reads a clock or unseeded randomness",
                (JavaAccess<?> access) ->
                    NONDETERMINISTIC_CALL.matcher(access.getTarget().getFullName()).matches()))
        .allowEmptyShould(true);
  }

  private static void collectClosure(String module, Set<String> closure) {
    if (closure.add(module)) {
      DEPENDENCIES.get(module).forEach(dependency -> collectClosure(dependency, closure));
    }
  }

  private static String[] toPackages(Collection<String> modules) {
    return modules.stream().map(module -> "io.cordon." + module + "..").toArray(String[]::new);
  }

  private static final class ClockReader {
    final long startNs = System.nanoTime();
  }

  private static final class ThreadStarter {
    final Thread thread = new Thread();
  }
}

package io.tenure.verification;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.JavaType;
import com.tngtech.archunit.core.domain.properties.HasModifiers;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  private static final List<String> API_PACKAGES =
      List.of("io.tenure.client", "io.tenure.client.consumer");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.tenure")
          .that(resideOutsideOfPackage("io.tenure.testing"));

  /** The members that perform I/O, use threads, read a clock or draw unseeded random numbers. */
  private static final Pattern NONDETERMINISTIC_MEMBERS =
      Pattern.compile(
          String.join(
              "|",
              "java\\.(net|nio\\.file|nio\\.channels|lang\\.foreign)\\..*",
              "java\\.io\\.(File|RandomAccessFile).*",
              "java\\.lang\\.(Thread|ProcessBuilder)\\..*",
              "java\\.lang\\.Runtime\\.(?!getRuntime|maxMemory).*",
              "java\\.lang\\.System\\.(?!arraycopy).*",
              "java\\.time\\.(Clock\\..*|\\w+\\.now\\(.*)",
              "java\\.util\\.(Timer|concurrent\\.(\\w*Executor\\w+|\\w+Executor|ForkJoin\\w+|locks))\\..*",
              "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+(Async\\([^,]*|(Timeout|Executor)\\(.*)",
              "java\\..*\\.parallel(Stream)?\\(\\)",
              "java\\..*\\.(ThreadLocalRandom|SecureRandom)\\..*",
              "java\\..*(Math\\.random|UUID\\.randomUUID|Random\\.<init>)\\(\\)",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "(io\\.netty|org\\.rocksdb|io\\.tenure\\.transport|io\\.tenure\\.storage\\.disk)\\..*"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "runtime",
        "protocol",
        "core",
        "storage.log",
        "server.raft",
        "gateway.forward",
        "gateway.relay"
      })
  void simulatedCodeUsesOnlyRuntimePorts(String packageName) {
    createDeterminismRule(packageName).check(CLASSES);
  }

  @Test
  void determinismRuleRejectsTheTransport() {
    assertThat(createDeterminismRule("transport").evaluate(CLASSES).getFailureReport().toString())
        .contains(
            "java.lang.System.nanoTime", "java.lang.Thread.setDaemon", "SecureRandom", "java.net.");
  }

  @ParameterizedTest
  @CsvSource({
    "io.netty,[transport|http]",
    "org.rocksdb,storage",
    "io.microraft,server.raft",
    "picocli,cli"
  })
  void libraryStaysInItsPackage(String libraryPackage, String packageName) {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "io.tenure." + packageName + "..", "io.tenure.verification..", "io.tenure.bench..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackage + "..")
        .check(CLASSES);
  }

  /** Several nodes can share a heap, so each must use its share of {@code ProcessLimits}. */
  @Test
  void nodesDoNotSizeAnythingByTheWholeHeap() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.tenure.core..",
            "io.tenure.storage..",
            "io.tenure.server..",
            "io.tenure.transport..",
            "io.tenure.http..",
            "io.tenure.gateway.forward..",
            "io.tenure.gateway.relay..")
        .should()
        .callMethod(Runtime.class, "maxMemory")
        .check(CLASSES);
  }

  /** These predicates return false after an I/O error. {@code FileStatus} replaces them. */
  @Test
  void serversAndCommandsDoNotTakeFailedStatForAbsence() {
    Pattern predicates =
        Pattern.compile(
            "java\\.(nio\\.file\\.Files|io\\.File)\\.(exists|notExists|isRegularFile|isFile"
                + "|isDirectory|isSymbolicLink|isReadable|isWritable|canRead|canWrite)\\(.*"
                + "|java\\.io\\.File\\.(listFiles|length)\\(.*");
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.tenure.storage..",
            "io.tenure.server..",
            "io.tenure.gateway..",
            "io.tenure.http..",
            "io.tenure.cli..")
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "it hides an I/O error",
                (JavaAccess<?> access) ->
                    predicates.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }

  @Test
  void clientDoesNotDependOnServerCode() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.tenure.client..",
            "io.tenure.protocol..",
            "io.tenure.transport..",
            "io.tenure.history..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.tenure.core..", "io.tenure.storage..", "io.tenure.server..")
        .check(CLASSES);
  }

  @Test
  void onlyTheClientUsesItsInternals() {
    noClasses()
        .that()
        .resideInAnyPackage("io.tenure.gateway..", "io.tenure.http..", "io.tenure.cli..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.tenure.client.internal..")
        .check(CLASSES);
    assertThat(findExposedInternals("io.tenure.client.system"))
        .isNotEmpty()
        .noneMatch(name -> name.startsWith("io.tenure.client.internal"));
  }

  @Test
  void productDoesNotDependOnSimulation() {
    classes()
        .that()
        .resideInAPackage("io.tenure.simulation..")
        .should()
        .onlyHaveDependentClassesThat()
        .resideInAnyPackage("io.tenure.simulation..", "io.tenure.verification..")
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"protocol", "core", "storage", "server", "http", "cli", "bench", "history"})
  void packagesOfModuleHaveNoCycle(String moduleName) {
    slices()
        .matching("io.tenure.(**)")
        .should()
        .beFreeOfCycles()
        .check(CLASSES.that(resideInAPackage("io.tenure." + moduleName + "..")));
  }

  @ParameterizedTest
  @CsvSource({
    "client.internal,facade keys feed hold call route link support",
    "core,node health rebuild replication log admission",
    "core,node health peer replication log state admission",
    "core,node health feed replication"
  })
  void packagesDependOnlyDownward(String parent, String layerNames) {
    List<String> layers = List.of(layerNames.split(" "));
    for (int index = 1; index < layers.size(); index++) {
      noClasses()
          .that()
          .resideInAPackage("io.tenure.%s.%s..".formatted(parent, layers.get(index)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(
              layers.subList(0, index).stream()
                  .map(layer -> "io.tenure.%s.%s..".formatted(parent, layer))
                  .toArray(String[]::new))
          .check(CLASSES);
    }
  }

  @Test
  void publicApiExposesOnlyItselfAndTheJdk() {
    assertThat(API_PACKAGES).allSatisfy(name -> assertThat(findExposedInternals(name)).isEmpty());
  }

  @Test
  void exposureCheckRejectsTheClientInternals() {
    assertThat(findExposedInternals("io.tenure.client.internal.call"))
        .contains("io.tenure.protocol.request.Result");
  }

  /** Returns the types outside the API and the JDK in the public signatures of a package. */
  private static List<String> findExposedInternals(String packageName) {
    return CLASSES.getPackage(packageName).getClasses().stream()
        .filter(ArchitectureTest::isExported)
        .flatMap(ArchitectureTest::streamSignatureTypes)
        .flatMap(type -> type.getAllInvolvedRawTypes().stream())
        .filter(type -> !type.isPrimitive() && !API_PACKAGES.contains(type.getPackageName()))
        .map(JavaClass::getName)
        .filter(name -> !name.startsWith("java."))
        .toList();
  }

  private static Stream<JavaType> streamSignatureTypes(JavaClass type) {
    List<JavaType> types = new ArrayList<>(type.getInterfaces());
    type.getSuperclass().ifPresent(types::add);
    type.getMembers().stream()
        .filter(ArchitectureTest::isExported)
        .forEach(member -> types.addAll(member.getAllInvolvedRawTypes()));
    return types.stream();
  }

  private static boolean isExported(HasModifiers element) {
    return element.getModifiers().contains(JavaModifier.PUBLIC)
        || element.getModifiers().contains(JavaModifier.PROTECTED);
  }

  private static ArchRule createDeterminismRule(String packageName) {
    return noClasses()
        .that()
        .resideInAPackage("io.tenure." + packageName + "..")
        // A subclass adapts the loop's generator, and never uses the seed of its superclass.
        .and()
        .areNotAssignableTo(Random.class)
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "it is nondeterministic",
                (JavaAccess<?> access) ->
                    NONDETERMINISTIC_MEMBERS.matcher(access.getTarget().getFullName()).matches()));
  }
}

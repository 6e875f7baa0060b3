package dev.keelson.systemtests;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.ObjectInputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModuleOrderTest {
  private static final List<String> MODULES =
      List.of(
          "columnar",
          "api",
          "storage",
          "protocol",
          "spi",
          "execution",
          "formats",
          "connectors",
          "parser",
          "planner",
          "worker",
          "master",
          "cli",
          "examples",
          "systemtests");
  private static final String VIRTUAL_THREAD_METHOD_PATTERN =
      "ofVirtual|startVirtualThread|newVirtualThreadPerTaskExecutor|mapConcurrent";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.keelson");

  @Test
  void modulesDependOnlyOnEarlierModules() {
    for (int index = 0; index < MODULES.size() - 1; index++) {
      String[] laterPackages =
          MODULES.subList(index + 1, MODULES.size()).stream()
              .map(ModuleOrderTest::getPackagePattern)
              .toArray(String[]::new);
      noClasses()
          .that()
          .resideInAPackage(getPackagePattern(MODULES.get(index)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(laterPackages)
          .check(CLASSES);
    }
  }

  @Test
  void masterDoesNotDependOnWorker() {
    noClasses()
        .that()
        .resideInAPackage(getPackagePattern("master"))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(getPackagePattern("worker"))
        .check(CLASSES);
  }

  @Test
  void plannerAndMasterNeitherReadNorWriteNorPublishRows() {
    noClasses()
        .that()
        .resideInAnyPackage(getPackagePattern("planner"), getPackagePattern("master"))
        .should()
        .dependOnClassesThat()
        .resideInAPackage("dev.keelson.[spi|connectors]..[read|write|publish]..")
        .check(CLASSES);
  }

  @Test
  void tableAlgorithmsDoNotDependOnAFormat() {
    noClasses()
        .that()
        .resideInAPackage("dev.keelson.connectors.table..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "dev.keelson.connectors.delta..",
            "dev.keelson.connectors.iceberg..",
            "org.apache.iceberg..")
        .check(CLASSES);
  }

  @Test
  void apiDoesNotDependOnNettyProtobufOrAws() {
    noClasses()
        .that()
        .resideInAPackage(getPackagePattern("api"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "com.google.protobuf..", "software.amazon..")
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.keelson.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void noClassUsesJavaDeserialization() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .areAssignableTo(ObjectInputStream.class)
        .check(CLASSES);
  }

  /** See journal/platform-threads.md. */
  @Test
  void noClassUsesVirtualThreads() {
    noClasses()
        .should()
        .accessTargetWhere(target(nameMatching(VIRTUAL_THREAD_METHOD_PATTERN)))
        .check(CLASSES);
  }

  private static String getPackagePattern(String module) {
    return "dev.keelson." + module + "..";
  }
}

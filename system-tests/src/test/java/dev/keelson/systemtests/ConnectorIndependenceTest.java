package dev.keelson.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.google.common.io.Resources;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchCondition;
import com.tngtech.archunit.lang.ConditionEvents;
import com.tngtech.archunit.lang.SimpleConditionEvent;
import dev.keelson.spi.Connector;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The planner, the master and the operators know connectors only through the SPI. */
class ConnectorIndependenceTest {
  private static final JavaClasses ENGINE_CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.keelson.planner", "dev.keelson.master", "dev.keelson.execution");

  @Test
  void engineUsesNoConnectorClass() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .resideInAPackage("dev.keelson.connectors..")
        .check(ENGINE_CLASSES);
  }

  /** A migration describes what an earlier release stored, whose connectors are a closed set. */
  @Test
  void engineNamesNoConnectorOrItsOptionsOrPaths() {
    classes()
        .that()
        .resideOutsideOfPackage("..migration..")
        .should(new HasNoConnectorConstant())
        .check(ENGINE_CLASSES);
  }

  private static final class HasNoConnectorConstant extends ArchCondition<JavaClass> {
    private final Set<String> forbiddenTexts =
        new HashSet<>(Set.of(TableOptions.CONNECTOR, "format", "parquet"));

    HasNoConnectorConstant() {
      super("have no string constant that belongs to a connector");
      for (Connector connector : Connectors.listConnectors()) {
        forbiddenTexts.add(connector.getName());
        forbiddenTexts.addAll(connector.getLocationKeys());
        forbiddenTexts.addAll(connector.getRecoveryKeys());
      }
    }

    @Override
    public void check(JavaClass type, ConditionEvents events) {
      for (PoolEntry entry : ClassFile.of().parse(readClassFile(type)).constantPool()) {
        if (entry instanceof StringEntry constant
            && (forbiddenTexts.contains(constant.stringValue())
                || Connectors.isMetadataUri("/" + constant.stringValue()))) {
          events.add(
              SimpleConditionEvent.violated(
                  type,
                  "%s has the constant '%s'; use a TableCapability"
                      .formatted(type.getName(), constant.stringValue())));
        }
      }
    }

    private static byte[] readClassFile(JavaClass type) {
      try {
        return Resources.toByteArray(type.getSource().orElseThrow().getUri().toURL());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}

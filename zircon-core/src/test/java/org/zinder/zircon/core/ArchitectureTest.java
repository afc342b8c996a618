package org.zinder.zircon.core;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The simulator can run the core only while it gets time, randomness and I/O from its host. */
class ArchitectureTest {
    private static final JavaClasses CORE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.zinder.zircon.core");

    @Test
    void coreOpensNoSocketOrFileAndStartsNoThread() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.nio.channels..",
                        "java.nio.file..",
                        "java.util.concurrent..",
                        "java.sql..",
                        "java.net.http..")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\.(lang\\.(Thread|Process.*)|util\\.Timer|io\\.(File.*|RandomAccessFile)|net\\.(.*Socket|URL.*))")
                .check(CORE);
    }

    @Test
    void coreReadsNoClockAndCreatesNoRandomSource() {
        noClasses()
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .callMethod(Collections.class, "shuffle", List.class)
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\.(time\\.(Clock|Instant|.*DateTime)|util\\.(Date|.*Random)|security\\.SecureRandom)")
                .check(CORE);
    }

    @Test
    void coreWritesNoLog() {
        noClasses()
                .should()
                .accessField(System.class, "out")
                .orShould()
                .accessField(System.class, "err")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("java\\.util\\.logging\\..*|java\\.lang\\.System\\$Logger.*")
                .check(CORE);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("org.zinder.zircon.core.(*)..")
                .should()
                .beFreeOfCycles()
                .check(CORE);
    }
}

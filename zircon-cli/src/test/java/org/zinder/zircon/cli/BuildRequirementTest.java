package org.zinder.zircon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BuildRequirementTest {
    @Test
    @Timeout(300)
    void mavenOnAnOldJdkNamesTheRequiredVersion() throws Exception {
        File[] oldJdks = new File("/usr/lib/jvm")
                .listFiles(home -> home.getName().matches(".*-(17|21)-.*") && new File(home, "bin/java").canExecute());
        assumeTrue(oldJdks != null && oldJdks.length > 0, "neither JDK 17 nor JDK 21 is installed");
        ProcessBuilder builder = new ProcessBuilder("mvn", "-B", "-q", "-o", "-N", "validate")
                .directory(new File(".."))
                .redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", oldJdks[0].toString());

        Process process = builder.start();

        assertThat(process.getInputStream()).asString(UTF_8).contains("needs JDK 25 or later");
        assertThat(process.waitFor()).isOne();
    }
}

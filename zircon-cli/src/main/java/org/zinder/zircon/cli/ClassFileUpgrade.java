package org.zinder.zircon.cli;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A build step that adds stack maps to picocli's classes in the executable JAR. They are compiled for Java 5, and the
 * ahead-of-time cache skips classes that old. See {@code journal/process-footprint.md}.
 */
final class ClassFileUpgrade {
    private static final ClassTransform UPGRADE = ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
            .andThen((builder, element) -> builder.with(
                    element instanceof ClassFileVersion ? ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0) : element));

    private ClassFileUpgrade() {}

    /** The only argument is the JAR to modify. */
    public static void main(String[] arguments) throws IOException {
        ClassFile classFile = ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
        try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]));
                Stream<Path> entries = Files.list(jar.getPath("picocli"))) {
            for (Path entry :
                    entries.filter(path -> path.toString().endsWith(".class")).toList()) {
                Files.write(entry, classFile.transformClass(classFile.parse(entry), UPGRADE));
            }
        }
    }
}

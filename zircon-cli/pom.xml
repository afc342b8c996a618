<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.zinder</groupId>
    <artifactId>zircon</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>zircon-cli</artifactId>
  <description>The zircon command.</description>

  <dependencies>
    <dependency>
      <groupId>org.zinder</groupId>
      <artifactId>zircon-testbed</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <version>2.0.20</version>
    </dependency>
  </dependencies>
</project>

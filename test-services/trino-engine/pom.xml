<?xml version="1.0" encoding="UTF-8"?>
<!-- No module of the build: scripts/install-test-jars copies these JARs for TrinoEngine's process. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.keelson</groupId>
  <artifactId>keelson-test-trino-engine</artifactId>
  <version>1</version>
  <packaging>pom</packaging>

  <dependencies>
    <dependency>
      <groupId>io.trino</groupId>
      <artifactId>trino-main</artifactId>
      <version>476</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>

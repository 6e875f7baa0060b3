<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.keelson</groupId>
    <artifactId>keelson-parent</artifactId>
    <version>0.6.0-SNAPSHOT</version>
  </parent>

  <artifactId>keelson-parser</artifactId>
  <description>The query parser, generated from an extension of Calcite's grammar</description>

  <properties>
    <parser.directory>${project.build.directory}/generated-sources/javacc</parser.directory>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.apache.calcite</groupId>
      <artifactId>calcite-core</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.2.0</version>
        <dependencies>
          <dependency>
            <groupId>org.freemarker</groupId>
            <artifactId>freemarker</artifactId>
            <version>2.3.35</version>
          </dependency>
          <dependency>
            <groupId>net.java.dev.javacc</groupId>
            <artifactId>javacc</artifactId>
            <version>7.0.13</version>
          </dependency>
        </dependencies>
        <executions>
          <execution>
            <phase>generate-sources</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <!-- Runs only if an input file is newer than the generated parser. -->
                <apply executable="${java.home}/bin/java" parallel="true" addsourcefile="false"
                    skipemptyfilesets="true" failonerror="true" dest="${parser.directory}">
                  <arg value="--class-path"/>
                  <arg pathref="maven.plugin.classpath"/>
                  <arg file="src/build/GenerateParser.java"/>
                  <arg value="${org.apache.calcite:calcite-core:jar}"/>
                  <arg file="src/main/grammar"/>
                  <arg file="${parser.directory}/dev/keelson/parser/generated"/>
                  <fileset dir=".." includes="pom.xml parser/pom.xml parser/src/build/* parser/src/main/grammar/*"/>
                  <mergemapper to="dev/keelson/parser/generated/GeneratedParser.java"/>
                </apply>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>build-helper-maven-plugin</artifactId>
        <version>3.6.1</version>
        <executions>
          <execution>
            <goals>
              <goal>add-source</goal>
            </goals>
            <configuration>
              <sources>
                <source>${parser.directory}</source>
              </sources>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>

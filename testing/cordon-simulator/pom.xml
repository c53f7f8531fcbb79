<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.cordon</groupId>
    <artifactId>cordon-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>cordon-simulator</artifactId>
  <description>Seeded whole-cluster simulation.</description>

  <properties>
    <!-- Several tests run simulations of many hosts in parallel. -->
    <test.heap.size>6g</test.heap.size>
    <simulator.fork.count>1</simulator.fork.count>
    <forkCount>${simulator.fork.count}</forkCount>
    <test.fixture.module>true</test.fixture.module>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.cordon</groupId>
      <artifactId>cordon-node</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cordon</groupId>
      <artifactId>cordon-adversary</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cordon</groupId>
      <artifactId>cordon-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cordon</groupId>
      <artifactId>cordon-prescriptions</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cordon</groupId>
      <artifactId>cordon-fixtures</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>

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

  <artifactId>cordon-pages</artifactId>
  <description>Object states in append-only page files.</description>

  <dependencies>
    <dependency>
      <groupId>io.cordon</groupId>
      <artifactId>cordon-execution</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cordon</groupId>
      <artifactId>cordon-storage</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.cordon</groupId>
      <artifactId>cordon-fixtures</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>

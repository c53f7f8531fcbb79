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

  <artifactId>cordon-setup</artifactId>
  <description>Specs, genesis files, change files and the directories of new clusters and hosts.</description>

  <dependencies>
    <dependency>
      <groupId>io.cordon</groupId>
      <artifactId>cordon-manager</artifactId>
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
      <groupId>org.yaml</groupId>
      <artifactId>snakeyaml</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
      <version>1.14.1</version>
    </dependency>
    <dependency>
      <groupId>io.cordon</groupId>
      <artifactId>cordon-fixtures</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>

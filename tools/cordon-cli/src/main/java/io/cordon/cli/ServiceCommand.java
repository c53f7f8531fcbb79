package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.gateway.ApiDescription;
import io.cordon.gateway.Json;
import io.cordon.manager.ServiceJar;
import io.cordon.operations.service.DeterminismCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "service",
    description = "Tools for service authors.",
    subcommands = {ServiceCommand.Check.class, ServiceRecoverCommand.class})
final class ServiceCommand {
  @Command(
      name = "check",
      description =
          "Test a service jar on sample requests. Exits 1 if one throws or is nondeterministic.")
  static final class Check implements Callable<Integer> {
    @Option(
        names = "--jar",
        required = true,
        paramLabel = "FILE",
        description = "A jar with a Service and its ServiceCodec.")
    Path jarFile;

    @Option(
        names = "--setting",
        paramLabel = "NAME=VALUE",
        description = "A service setting; repeatable.")
    Map<String, String> settings = new TreeMap<>();

    @CommandLine.Parameters(paramLabel = "FILE", description = "One JSON request a line.")
    Path requestsFile;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      DeterminismCheck check = new DeterminismCheck(jarFile, requestsFile, settings);
      ServiceJar jar = ServiceJar.readJar(jarFile);
      jar.findCodec(jar.getService().getName()).ifPresent(ApiDescription::buildDocument);
      List<String> differences = check.listDifferences();
      List<String> failures = check.listFailures();
      List<String> lines = new ArrayList<>();
      failures.forEach(failure -> lines.add("FAILED: " + failure));
      differences.forEach(difference -> lines.add("NONDETERMINISTIC: " + difference));
      lines.add(
          "%d requests, of which %d threw or exceeded their budget; %d runs differ from the first."
              .formatted(check.getRequestCount(), failures.size(), differences.size()));
      output.printReport(
          Json.createObject()
              .put("request_count", check.getRequestCount())
              .put("failed_request_count", failures.size())
              .<ObjectNode>set("failures", Json.convertToTree(failures))
              .set("differences", Json.convertToTree(differences)),
          lines);
      return differences.isEmpty() && failures.isEmpty()
          ? CordonCommand.EXIT_SUCCESS
          : CordonCommand.EXIT_FAILURE;
    }
  }
}

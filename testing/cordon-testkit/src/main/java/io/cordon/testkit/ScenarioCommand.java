package io.cordon.testkit;

import io.cordon.testkit.scenario.NetworkNamespace;
import io.cordon.testkit.scenario.Scenario;
import io.cordon.testkit.scenario.ScenarioOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "scenario",
    description =
        "Start a local cluster, replay a trace and faults, check the promises, and stop everything.",
    sortOptions = false)
final class ScenarioCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin ScenarioOptions options;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (NetworkNamespace.isNeeded(options) && !NetworkNamespace.isPrivate()) {
      output.printProgress("running in a private network and mount namespace");
      return NetworkNamespace.runInNamespace(
          TestkitCommand.class, command.root().commandLine().getParseResult().originalArgs());
    }
    return output.printReport(new Scenario(options, output::printProgress).runScenario());
  }
}

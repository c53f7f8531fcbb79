package io.cordon.cli;

import java.util.ResourceBundle;
import picocli.CommandLine.IVersionProvider;

/** Reads the version that the build wrote into {@code build.properties}. */
final class VersionProvider implements IVersionProvider {
  @Override
  public String[] getVersion() {
    return new String[] {
      "cordon " + ResourceBundle.getBundle("io.cordon.cli.build").getString("version")
    };
  }
}

package io.cordon.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.proto.CertifiedNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EpochFileUpdaterTest {
  private final TestCluster cluster = TestCluster.newBuilder().build();
  private final ScriptedAuthority authority = new ScriptedAuthority(cluster);
  private Path genesisFile;
  private EpochFileUpdater updater;
  private EpochChain chain;
  private CertifiedNames names;

  @BeforeEach
  void createChain(@TempDir Path directory) throws InvalidMessageException {
    genesisFile = directory.resolve("cluster/genesis.json");
    updater = new EpochFileUpdater(/* client= */ null, genesisFile, _ -> {});
    authority.enrolClient("shop");
    names =
        CertifiedNames.newBuilder()
            .setCertificate(authority.certifyState(1).getCertificate())
            .setNames(authority.listClientNames())
            .build();
    authority.moveHost(0, 1_001, 1);
    authority.moveHost(0, 1_002, 2);
    chain =
        new EpochChain(cluster.getIdentity())
            .extendChain(authority.certifyState(3).getEpochsList());
  }

  @Test
  void aFailedWriteIsRepeated() throws IOException {
    Files.createFile(genesisFile.getParent());
    assertThatThrownBy(() -> updater.saveChain(chain)).isInstanceOf(IOException.class);
    Files.delete(genesisFile.getParent());
    updater.saveChain(chain);
    assertThat(readChain().getChanges()).hasSize(2);
  }

  @Test
  void anOlderFileOfAnotherWriterIsUpdatedAgain() throws IOException {
    assertThat(updater.saveChain(chain)).isTrue();
    assertThat(updater.saveChain(chain)).isFalse();
    EpochFile.writeEpochs(chain.getPrefix(1), genesisFile);
    updater.saveChain(chain);
    assertThat(readChain().getChanges()).hasSize(2);
  }

  @Test
  void newerEpochsAndNamesOfAnotherWriterAreKept() throws Exception {
    EpochChain olderWithNames = chain.getPrefix(1).withClientNames(names);
    for (List<EpochChain> order :
        List.of(List.of(chain, olderWithNames), List.of(olderWithNames, chain))) {
      EpochFile.writeEpochs(order.getFirst(), genesisFile);
      updater.saveChain(order.getLast());
      assertThat(readChain().getChanges()).hasSize(2);
      assertThat(readChain().getClientNames()).isEqualTo(names);
    }
  }

  private EpochChain readChain() throws IOException {
    return EpochFile.loadEpochs(cluster.getIdentity(), genesisFile).getKnownChain();
  }
}

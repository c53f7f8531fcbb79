package io.cordon.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EncodingArenaTest {
  private record Stored(ByteString encoding, EncodingArena.Entry entry) {}

  private final EncodingArena arena = new EncodingArena();

  @Test
  void reusedArraysOverwriteNoEntryInAnyOrderOfRelease() {
    SplittableRandom random = new SplittableRandom(1);
    List<Stored> live = new ArrayList<>();
    for (int count = 0; count < 5_000; count++) {
      byte[] bytes = new byte[random.nextInt(count % 500 == 499 ? 1 << 20 : 300)];
      random.nextBytes(bytes);
      ByteString encoding = ByteString.copyFrom(bytes);
      live.add(new Stored(encoding, arena.addEncoding(encoding)));
      if (live.size() > 100) {
        Stored stored = live.remove(random.nextInt(20));
        assertThat(stored.entry().copyEncoding()).isEqualTo(stored.encoding());
        arena.releaseEntry(stored.entry());
      }
    }
  }

  @Test
  void aBurstLeavesOneArrayForReuse() {
    ByteString encoding = ByteString.copyFrom(new byte[16 << 10]);
    List<EncodingArena.Entry> entries = new ArrayList<>();
    for (int count = 0; count < 500; count++) {
      entries.add(arena.addEncoding(encoding));
    }
    entries.forEach(arena::releaseEntry);
    assertThat(arena.getFreeBytes()).isEqualTo(512 << 10);
  }

  @Test
  void releasedEntryCannotBeRead() {
    EncodingArena.Entry entry = arena.addEncoding(ByteString.copyFromUtf8("block"));
    arena.releaseEntry(entry);
    assertThatThrownBy(entry::copyEncoding).hasMessageContaining("released");
  }
}

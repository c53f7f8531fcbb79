package io.cordon.gateway;

import java.util.List;

/** The codecs of the available service versions. No method blocks. */
public interface CodecSource {
  /** Returns the active version's codec first, or no codec while that one is unavailable. */
  List<VersionedCodec> getCodecs();

  /** Returns why {@link #getCodecs} has just returned no codec. */
  String describeMissingCodec();
}

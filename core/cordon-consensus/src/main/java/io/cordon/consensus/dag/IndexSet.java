package io.cordon.consensus.dag;

import java.util.Arrays;

/**
 * A growable set of small non-negative integers that intersects without allocating. The first word
 * is a field, so a set of up to 64 domains is one object.
 */
public final class IndexSet {
  private static final long[] NO_WORDS = {};

  /** Replaces a set that is no longer read. It stays empty. */
  static final IndexSet RELEASED = new IndexSet();

  private long firstWord;
  private long[] moreWords = NO_WORDS;

  /** Adds {@code index} and returns whether it was absent. */
  public boolean add(int index) {
    if (this == RELEASED) {
      return false;
    }
    boolean absent = !contains(index);
    if (index < Long.SIZE) {
      firstWord |= 1L << index;
    } else {
      ensureMoreWords(index / Long.SIZE);
      moreWords[index / Long.SIZE - 1] |= 1L << index;
    }
    return absent;
  }

  public void addAll(IndexSet other) {
    firstWord |= other.firstWord;
    ensureMoreWords(other.moreWords.length);
    for (int i = 0; i < other.moreWords.length; i++) {
      moreWords[i] |= other.moreWords[i];
    }
  }

  public boolean contains(int index) {
    int wordIndex = index / Long.SIZE;
    return wordIndex <= moreWords.length
        && ((wordIndex == 0 ? firstWord : moreWords[wordIndex - 1]) & (1L << index)) != 0;
  }

  public int getSize() {
    return countCommon(this);
  }

  public int countCommon(IndexSet other) {
    int count = Long.bitCount(firstWord & other.firstWord);
    for (int i = Math.min(moreWords.length, other.moreWords.length) - 1; i >= 0; i--) {
      count += Long.bitCount(moreWords[i] & other.moreWords[i]);
    }
    return count;
  }

  private void ensureMoreWords(int wordCount) {
    if (wordCount > moreWords.length) {
      moreWords = Arrays.copyOf(moreWords, wordCount);
    }
  }
}

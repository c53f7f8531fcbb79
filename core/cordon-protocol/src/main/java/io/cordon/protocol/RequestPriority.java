package io.cordon.protocol;

/**
 * The order in which a shard admits requests, highest first. Proposers and clients keep a queue or
 * a window for each priority, so an overload of one sheds no request of a higher one.
 */
public enum RequestPriority {
  ORDINARY,

  /** The object has far more than its share of the shard's requests. */
  HOT_OBJECT,

  /** The client has a large share of the shard's requests. */
  DOMINANT_CLIENT;

  /**
   * Records a request of a client that is not dominant, and returns its priority. An object is hot
   * above 3 / (objectCount + 2) of the requests, so the only object of a shard never is.
   *
   * @param objectCount the number of objects in the shard
   */
  public static RequestPriority classifyObject(
      RecentSources recentObjects, int object, int objectCount) {
    if (objectCount == 1) {
      return ORDINARY;
    }
    return recentObjects.recordRequest(object)
            && recentObjects.getShare(object) * (objectCount + 2) > 3
        ? HOT_OBJECT
        : ORDINARY;
  }
}

# Repeats retained the memory that requests without a retention need

**Found by** a model, testing real processes after [repeats became exempt](stored-result-limit-refuses-repeats.md). A Java client sent each request without a retention,
and repeated it with one of an hour. After that load had ended, the object refused another client's requests without a key (two runs of two).

**Cause.** The last quarter of the state memory is only for results that expire with their deadline. A repeat stores nothing, but it extends the expiry.

**Fix.** Above seven eighths, a repeat with a retention is exempt only if its result outlasts `max_request_lifetime_ms`, which shows that it already has a retention.
That condition from three quarters on was rejected on paper: keyed load alone reaches that level, and repeats with a short retention would again be refused.

**Test.** `RetentionExtensionTest` failed without the fix. The finder's reproduction script passes (one run).

**Cost.** Above seven eighths, a repeat is refused in the last 30 s of its result's life.

# Requests execute at the log time of a stall's start

**Found by** a model, testing. Three or four of seven managers were killed and restarted under load from two gateways. After five of seven such restarts, the largest
difference between a request's send time and its receipt's `log_time_ms` was 4.5 to 5.9 s. It was at most 1.3 s with pauses, and 16 ms without a fault or after a restart of all managers.
The probes were reads. Expiries and refill intervals use the same time.

**Cause,** by reading. The first commits after a stall have the median timestamp of blocks from before it, and can order votes of newer blocks. `FeedMonitor` measures a commit's age from its arrival,
so a restarted host takes an old commit for a recent one, and admits requests. Clients stop sending once their state is older than `view_window_ms`, which bounds the difference. Downtimes of 14 and 30 s did not increase it.

**Open.** No fix was built. Ordering no batch in such a commit changes the rules of the log. Comparing log time with the host's wall clock would let wrong clocks refuse requests.

**Test.** `LogResumptionTest.aRequestSentDuringAStallExecutesAtACurrentLogTime` is an expected failure.

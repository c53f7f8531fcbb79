# A burst of legal requests stopped a jar's object for 50 s

**Found** by a model, at 489c700d. One client sent 2,000 requests of 8 million steps in a second. Another client's requests failed for 45 and 48 s, and `status` called the members `faulted`, although no call hung.

**Cause.** Credits count bytes, and a batch's budget counted no steps. So one batch could take 512 times the step limit. The fault timer ran for a whole task of up to 64 heights.

**Fix.** In new heights from containment version 2, a batch refuses a client's further requests with `BATCH_FULL` after half of the step limit, and everybody's after four times the limit.
The fault timer starts again with each executed height.

Only whole blocks of 65,536 steps in a request count. Otherwise a difference of one step between two builds of the JDK could decide another request's result in every full batch.

**Test.** `ServiceCacheEvidenceTest.theStepsOfOneClientInABatchAreLimited`. In one rerun of the burst at 20a3a637, all 71 requests of the other client were certified.

**Cost.** A client's requests of over 4 million steps execute one to a batch. A jar of containment version 0 or 1 has no such limit until `set_service`.

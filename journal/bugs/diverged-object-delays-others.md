# A diverged object stalled the other objects of its domains

**Found** by a model, testing real processes. Eight groups of 2 shared two of 7 domains. After one nondeterministic request, 727 of 788 requests to the other seven objects
missed a timeout of 2 s. Objects with a member in a further domain failed no request.

**Cause.** The correct members of a diverged object send proofs from a root that the endorsers do not have. Each such proof delayed all proofs of its domain for 1 s.

**Fix.** A domain's penalty applies only to the objects that have had an invalid proof from it in the last 30 s. They still share one penalty, so that a hostile domain gains little from having many replicas.
The 30 s equal an endorser's idle timeout, and were not tuned.

**Test.** `DivergedObjectTest` failed without the fix, and `ProofBudgetTest` covers the bound. The finder's reproduction script exits 0: no request to another object failed.

**Cost.** A hostile domain can make an endorser check one further invalid proof for each of its objects in 30 s.

# Rounds, bundles and anchors with learners

All runs: 400 one-core machines in 40 domains, 300 objects and 20,000 requests/s, unless noted. Each figure is one trial.

## First run

**Question.** [Every broad fault slows the log](log-under-flood.md) to five rounds a second. Which records fill the blocks then? And without a fault, do fewer bundles,
fewer anchors or a shorter interval shorten a request? Pauses and packet costs exist only on separate machines, and the validators' load only with all 14 copysets.

## Second run

**Question.** Without repeats of counted votes, with half the payload limit and with the clients' new routing, do `flood` and `silent` still fail requests? Do three anchors matter under a flood? What saturates first in a ramp?

## Third run

**Question.** With cheaper pages, paced sources and bounded retries in blocked groups, does the main job fail no request with 100 million prescriptions? What do `silent`, `flood` and `withhold-replies` cost then, and what limits a load machine?

## Fourth run

**Question.** With a validator's cost sampled over several rounds, and saturated witnesses that still complain, do the attacks still hold the log at six rounds a second? Does the main job fail requests on other machines?

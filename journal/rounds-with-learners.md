# Rounds, bundles and anchors with learners

All runs: 400 one-core machines in 40 domains, 300 objects and 20,000 requests/s, unless noted. Each figure is one trial.

## First run

**Question.** [Every broad fault slows the log](log-under-flood.md) to five rounds a second. Which records fill the blocks then? And without a fault, do fewer bundles,
fewer anchors or a shorter interval shorten a request? Pauses and packet costs exist only on separate machines, and the validators' load only with all 14 copysets.

## Second run

**Question.** Without repeats of counted votes, with half the payload limit and with the clients' new routing, do `flood` and `silent` still fail requests? Do three anchors matter under a flood? What saturates first in a ramp?

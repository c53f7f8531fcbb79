# A removal could take the last copy of an exclusion's evidence

**Found by** a model, reading. It named two ways to lose the evidence.

**An unreachable standby counted as complete.** `RunningCopyChecks` took a missing status as one without missing records. Now only a standby that answers counts. `RunningCopyChecksTest.aStandbyThatDoesNotAnswerIsNoHolderOfTheHistory` failed without that. Its fixture now lets the standbys answer.

**One correct corroborator: refuted.** The accused is one of the f hostile domains, and its corroboration does not count (`CorroborationTest.theAccusedDomainIsNoCorroborator`). So two of the f + 1 corroborators are correct. `EvidenceCopyTest.evidenceSurvivesTheDiskLossOfACorroboratorBeforeAnyCopy` erases either before any copy exists, and passes on unchanged code.

**Not covered.** Of the f + 1 domains that report a copy, f can lie, so a removal can leave one correct holder until the others have copied it.

**Cost.** A removal needs a machine that reaches standbys of f + 1 domains.

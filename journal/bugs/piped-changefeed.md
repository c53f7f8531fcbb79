# The cursor of `changefeed` passed lines that nobody had received

**Found by** models, on real processes.

| trigger | effect | cause | fix |
|---|---|---|---|
| `changefeed --cursor F \| reader`, and both crash | 85 of 100 changes were never delivered | A write to a pipe counted as delivery | `PipeSink` |
| SIGTERM with a slow reader | 1,680 lines were repeated, after a partial one | A whole page was one write, and the signal waited 5 s for it | Writes of 32 KiB, a wait of 20 s, and a message if that fails |
| `--cursor` names a symbolic link | Each deployment repeated every line | The rename replaced the link | `JsonFiles` writes the target |
| `--until` in the future | Exit status 0 for an incomplete interval | Nothing compared it with the watermark | Exit status 1 |

The first fix took a socket, which is what Node.js gives a child, for always empty. A model then lost 90 of 100 lines through one. Its send queue is now read with `SIOCOUTQ` (`linesThatASocketsReaderHadNotReadAreRepeated`). Another model lost all 100 lines through a TCP socket, whose queue empties when the peer's kernel acknowledges. `--cursor` is now refused there (`aCursorIsRefusedWithANetworkSocket`). Waiting for the peer's orderly close was rejected: it covers only the end of a run.

**Options for the pipe,** compared on paper.

| option | verdict |
|---|---|
| A warning | Loses the same lines |
| Refuse `--cursor` with a pipe | The only way to exclude every loss, but it breaks each program that captures the output, which is the common use |
| Store only what has left the pipe | A reader's own buffer, 8 KiB in Python, and each later stage of a pipeline still lose theirs |
| Store only at the end | **Chosen**, although after a crash a follower's cursor can be older than the history. That is an error, and no silent loss. |
| Stay 1 MiB or 10 minutes behind, and catch up at an orderly end | Chosen first, and wrong. A model lost 10 of 10 claims in the output buffer of a `jq` filter, which empties only when the filter's own output fills it. It now needs `--unbuffered-reader`. |

The last newline of a write is sent only when the pipe is empty. A sequential reader takes it with a further read, which shows that it has processed the earlier lines. A reader that closes its end first makes the command exit 1.

**What remains.** A reader that takes the last line, or a later stage that holds lines, and fails after the command has ended. No writer can see that: until the writer's exit, such a run equals one in which the reader succeeds, and there the cursor must advance, or every run would repeat all lines. Only the caller knows the pipeline's status, so the manual shows how to commit the cursor on it. Its first recipe skipped the lines of a failed first run, because `cp` had no source and the advanced copy stayed. A model found that too.

**Tests.** `PipeSinkTest`. In `ConsumerFaultIT`, `linesThatAPipesReaderHadNotProcessedAreRepeated`, `sigtermRepeatsNoLineForASlowReader`, `aRunningFeedPassesOnlyTheLinesOfAnUnbufferedReader`, `theManualsPipelineRepeatsTheLinesOfAFailedFirstRun`, `aLinkedCursorAdvancesItsTarget` and `anIntervalThatHasNotEndedIsAnError` failed without the fixes. The finders' four scripts pass.

**Cost.** With a pipe, a crash repeats the whole run instead of 5 s, or with `--unbuffered-reader` up to 1 MiB or 10 minutes, and an exit takes 250 ms longer. A caller that waits for the exit before it reads the pipe now waits for ever, as it did with over 64 KiB.

**Review,** by another model, from reading. **Accepted that no writer can see the reader's failure.** The loss is still avoidable, by the second option above. A milder form: with a pipe, write the new cursor
to a second file, and let the caller's rename commit it, as in the manual's recipe. A program of 0.4.0 that never renames would then repeat lines in every run, and lose none. So what remains is a choice for compatibility.

**That form was tried, and not kept.** With a pipe and without `--unbuffered-reader`, a prototype wrote `FILE.pending`. `theLinesOfAReaderThatFailsAfterTheCommandAreRepeated` passed. But three runs of `changefeed --cursor F | wc -l` printed 3, 3 and 3 lines, where 0.4.0 prints 3, 0 and 0, and `sigtermRepeatsNoLineForASlowReader` got 3,116 lines for 3,000. The manual's recipe failed too, which another name in it would repair. So every consumer of 0.4.0 that captures the output would silently process its changes again in each run, and fail once the hosts have deleted its start.

No default avoids both. In such a consumer's successful run and in its failed one, the command sees the same inputs, and leaves the same files. The next run must repeat the lines after the second and not after the first, so the caller has to say which it was, as the recipe does.

**Protocol 6 changes nothing here,** because both runs differ only outside the cluster. One more option was examined, on paper: close the output, and read the exit status of the pipe's reader before storing the cursor. A reader that is the command's parent, as in every program that captures output, exits only after the command, and a reader's status says nothing about later stages.

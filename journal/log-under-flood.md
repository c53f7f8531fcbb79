# The log's cost with learners, with and without a flood

**Question, before the first run.** No attack has run on 400 hosts since each object has 20 copies. With replays limited and a payload of 14,400 bytes, does `flood` or `silent`
fail requests? Where do a request's 4.7 rounds go, and what saturates first on the way to 60,000 requests/s? The validators' load, and the cost of packets, exist only at full size.

**Question, before the second run.** What does the page store cost a one-core machine with the reference deployment's 21 copies of 100 MB? Disk writes cost a virtual machine CPU time
that the development machine does not show. Seven replica hosts suffice.

**Question, before the third run.** Does the reference deployment run with 100 million prescriptions on disk, and with which collector options? Do `flood` and `silent` still collapse,
with 20 and with 28 copies?

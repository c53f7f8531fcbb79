# Independent checks of 0.4.0

A model that wrote none of the code read the learners' implementation, and reproduced its suspicions.

## Finds

| find | at | state |
|---|---|---|
| One accepted change removed the hosts of all learners of an object. Its members, in f domains, served no transfer and erased their disks. None of 20 writes with a receipt read back. `RemovalChecks` counted only members. | 073c049c | Fixed: complete copies must remain in more than f domains |
| A group without a correct member votes and signs correctly, and only drops or refuses requests. Any later receipt of the object turns the client's fallback off, and q rejections end a request before a learner is asked. Of 84 requests, 36 failed if all were dropped, and 84 if all were rejected. | 073c049c | Open |
| After `service recover` had fenced a diverged object's members, clients fell back to a learner that the command had not reached, or that was placed later. It probed the members for headers that they must not sign. All seven correct hosts entered purgatory, and the view kept changing, so three abandonments in a row were refused. | 6f573a25 | Fixed: a learner demands no headers while certification is overdue. A hostile learner, like a hostile member, still can; that was not run. |

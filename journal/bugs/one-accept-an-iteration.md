# A saturated host missed the audit

**Symptom.** Under `mixed` on 400 machines, one or two correct hosts did not answer a new client within 5 s, in about half of the trials.

**Wrong guess.** The client's handshake waited in the scheduler behind those of the flood. It got its own class, and the next trial lost a host again.

**Cause.** That host had no idle time, and rejected 15 sockets a second while at most two waited for a quota. Its neighbor held 150. So the sockets had
timed out before they were accepted. Netty's epoll transport accepts one socket in each iteration of the loop, and a saturated loop has about 15 iterations
a second. The flood's dials filled the kernel's queue, which is first in, first out for all addresses.

**Fix.** The listener accepts up to 64 in an iteration. `ConnectionStormTest.aBusyLoopAcceptsManySocketsInEachIteration` counted 129 iterations for 129
sockets before it.

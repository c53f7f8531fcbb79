# Changes that stall the log, and the protocol version

These were reasoned, not measured.

**Problem.** With one of four domains dead, `add_domain` raised Q from 3 to 4 and stalled the log, which then could not commit the undo.
New standbys, key rotations and moved hosts can do the same.

| option | decision |
|---|---|
| A new domain counts only once it has caught up | Rejected: it needs a second kind of domain in consensus and in every certificate, and covers only `add_domain` |
| The command warns | Rejected: a domain can die between the check and the commit |
| The log refuses any membership with fewer than Q running domains | Chosen. The commands run the same code on a certified state. |

A cluster of up to three domains has f = 0, so the rule would forbid all its growth. `allow_stall` overrides the rule, and is part of what operators sign.

**Protocol version.** Whether the log accepts `set_protocol_version` must not depend on the build, or old and new standbys would diverge at that
very commit. So the log accepts exactly the next number, and a build that lacks it stops afterwards. Only the command checks that the hosts support it.
Announcements in blocks were rejected: f of them can be false, and they would cover no ordinary host.

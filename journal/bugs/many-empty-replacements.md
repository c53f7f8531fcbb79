# Open: a host takes back 2,000 empty copies too slowly

**Found by** a model, on real processes of 0.4.0. In four domains of one host, one manager returned from purgatory. Its 2,000 vacancies took 108 s to fill, and `cordon audit` reported violations of P4.

**Tried.** The finder suspected the four transfer slots of a host. So vacancies got the up to 15 extra slots that a host earns with transfers of under 1 s.

| | four slots | with extra slots |
|---|---|---|
| The state machine alone, 1,000 objects, transfers of 200 ms | 75 s | Within 30 s |
| Four managers on four cores of a busy machine, 2,000 objects | Not repeated | 174 s |

The change was not kept. On processes the rate rose from 7 to 35 copies a second as the vacancies became fewer, which suggests that processor time is the limit.
The reconciler plans every group with a vacancy in every pass, and had over half of the state machine's profile samples.

**Next.** Skip a vacancy whose domains have no free slot before planning it, and then try the extra slots again.

# Faults come from outside

**Problem.** Scenarios cut and slow real processes. `trestle` may have no switch for that, and `make test` must not
need root.

| Option | |
| --- | --- |
| Network namespaces with nftables and netem | Not built: it needs root and Linux. |
| One proxy in front of each server | Not built: on loopback it cannot tell who calls, so it cannot cut off a client. |
| One proxy for each client and server | Chosen. |

A proxy for each edge works only if no process learns an address from another. So nodes dial only what their own
config says, and Raft's members are known by name. Configs can name a peer only through one function, which opens the
link; `TestLinkedConfigsNameNoOtherProcess` checks that there is no way round.

A cut holds data back and delivers it afterwards, as TCP does after a partition. Closing the connections would be
simpler, but it tells both ends at once, and a missing timeout would never show. The one difference from a real cut
is that `connect` succeeds, and the silence comes after it.

**Cost.** A 1 KiB round trip takes 24.5 µs through a link and 9.5 µs without (`BenchmarkRoundTrip`). In 66 s with
the ledgers at peak, and no services yet, the links, the load and the checker together took 28 CPU seconds, beside
202 for the nodes. `up` and networks over several hosts have no links.

## Overlap
A fault that set a state and later cleared it would let the first of two kills bring the process back. Every fault is
a counted hold instead, and the supervisor derives each process's and link's state from the counts.
`lab/scenarios/every-fault.toml` kills a frozen signer, restarts a lagging node and halts a halted ledger.

A node forgets its lag when it restarts, so the fault says it again ten times a second. Lag on a validator was
at first a delay on its links, which also took its vote away; now the node itself applies blocks late.

## No process left behind
`Pdeathsig` is Linux's alone and follows the parent's thread, not its process. The children instead share a process
group with a one-line shell that waits on a pipe from the supervisor, and kills the group when it closes.

I expected the SIGHUP that the kernel sends to an orphaned group with a frozen member to kill that shell first. Without
the trap for it, `TestNoChildSurvivesSIGKILL` still passed 10 times of 10: the pipe closes earlier in the exit. It is
still a race, so the trap stays.

## Ports
Asking the kernel for a free port and passing it on leaves a gap in which another network can take it. Worse, the
port is an ephemeral one, which any outgoing connection may take while a fault has its process down. A network
instead takes 256 ports below the ephemeral range, and claims them by listening on the first.

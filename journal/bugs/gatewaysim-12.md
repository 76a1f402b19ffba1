Status: open
Test: none

# After two losses of data, a replaced order went from `succeeded` to `failed`

**Found by** [the gateway's simulation](../gateway-simulation.md), in seed 32 at c299bcc7: `go test -C lab ./sim/gatewaysim -run TestTrace -seed 32 -v`. A later change can move it to other seeds.

**What the trace shows.** A customer's order expires, and she signs another with the same reference. The database is then put on a copy from when the first was under way. After the recovery the first order shows `succeeded`.
The database is lost again, and the first order comes back as `failed`, with `reason_lost`. The recipient was paid once.

**The likely cause,** which has not been confirmed, is that the first order had failed and been noted before the first loss, and was in a batch in the copy. A batch's member is followed by its reference, without a look at its note, so it took its replacement's transfer for its own.
The second recovery then read the note. If so, a recovery should take out of its batch any order whose note says that it was given up.

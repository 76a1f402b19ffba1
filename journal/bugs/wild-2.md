Status: fixed
Test: go test -C lab ./sim/fillersim -run TestItStopsOnNodesThatHavePrunedTheLogsOfItsLosses

# A filler forgot its losses when it restarted on a node with pruned logs

**Found by** an independent tester of 0.4.0, from public reports of nodes that answer for pruned blocks with no logs.

**How it showed.** It counted 0 at risk after the restart, and lost 1,799.10 under a limit of 1,000. If the node gave an error, the filler only said that it was learning, and the doctor passed.

**Cause.** No contract counts a filler's fills, so an empty page of logs was taken for none.

**Fix.** Before it trusts its book, it finds the oldest block that it relies on whose Bloom filter is not empty, and asks for that block's logs. If there are none, it fills nothing, and `/readyz` names the block.
A node that says the block has too many logs has kept them; a second reader found that this refusal kept a filler from starting. The doctor makes the same check for the whole `loss_window`.

**Cost.** A few more requests at a start, and one for each block of a stretch in which the whole ledger has no logs. The nodes must answer one query for a single block that names no address.
A node that omits some logs and not the oldest is a liar, and needs outvoting as before.

Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestAStrangerWhoHasFilledTwoBlocksCannotSetThePace$'

# After two full blocks, a stranger could set a slow pace by filling every other block

**How it showed.** In a model, a stranger outbids the coordinators and fills two blocks in a row. From then on it delivers three fifths of the traffic in each block, and fills every other one. Releases waited
two minutes after 24 blocks.

**Cause.** By its deliveries alone, that is just what a twin looks like in blocks that are too small, and the fix of [coordinator-15](coordinator-15.md) gave way to it. The coordinator did not know whether the blocks that it sat out were full.

**Fix.** It reads each block's gas used. If a rival lags in a block that it was left, and that used under seven eighths of the full block's gas, the coordinator gives way to nobody for 64 blocks.
It also gives way to a rival that lags only at the third short block in a row, and not the second.

**Test.** The original case was an expected failure, and passes. Three more begin with longer runs of full blocks. Without the rule on gas, two of them failed, with waits of 66 s and 76 s.

**Cost.** Twins crowd each other for one block more. Three short blocks in a row still make a coordinator sit one out, once in 64 blocks. The index saves a staged header with one more field, which it does not need.

**Tried against it.** The longest waits over about 22 blocks, with one coordinator and with two. In `f` the stranger fills the block, and in both `f` and `d` it delivers about half of the traffic.

| | e7ea31b | Before this fix | After |
|---|---|---|---|
| `f`, then `fd` repeated | 21 s, 24 s | 111 s, 24 s | 21 s, 25 s |
| `ff`, then `fd` repeated | 29 s, 30 s | 55 s, 55 s | 42 s, 29 s |
| `ffd` repeated | 23 s, 41 s | 74 s, 34 s | 23 s, 34 s |
| `fffd` repeated | 34 s, 42 s | 107 s, 107 s | 54 s, 60 s |
| No stranger, twins in blocks that hold 83% of the traffic | 109 s, 65% delivered | 57 s, 83% | 69 s, 79% |
| The same with 92% | 81 s, 74% | 38 s, 90% | 38 s, 90% |

Undoing [coordinator-15](coordinator-15.md) would bring back the last two rows, which need no attacker. The rows with three full blocks are still worse than at e7ea31b, but there the same blocks bought more if the stranger delivered nothing: 47 s and 95 s.
A stranger that also outbids for eight ninths of each `d` block holds releases for 144 s, both now and at e7ea31b. It could now pay a low tip for that filling, since the coordinator is absent, but the base fee rises by a tenth a block either way.
Giving way to no rival that lags until 16 blocks have lacked room was tried first, and left twins delivering 71%.
A further reading ran such padding, and three full blocks followed by room. Both break the 30 s where the ledger had room to keep it, which is open as [coordinator-41](coordinator-41.md). With two full blocks in three the longest wait was 21 s.
It only read the uses of the new header field. `ethrpc.Checked` compares it, so two nodes of which only one reports `gasUsed` would contradict each other. The other votes ignore it. If no node reports it, the rule on gas never applies, and a header that an older index staged loads with zero, which nothing reads.

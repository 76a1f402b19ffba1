Status: fixed
Test: go test ./internal/services/api/index -run TestAFillThatIsReadBeforeItsDepositIsAnnounced

# A fill that was read before its deposit had no events

Brindle's events cannot wait for a fill's deposit, since anyone can fill a lot that never comes. So a reader passed over such a fill, and never got its `filled` or `fill_final`. A replica whose Ashgrove nodes lagged by a second or two was enough.

**Fix.** The reader's cursor records the last block in which it passed over a fill. When a deposit is delivered whose fill is no later than that, the fill's events come first, with their own block and IDs.
The record is in the cursor, so it holds when the reader moves to a replica that had the deposit first. A stranger's empty fill causes only repeats, which receivers already drop by ID.

| Rejected | Why |
| --- | --- |
| Waiting for Ashgrove's next block | Anyone could delay all of Brindle's events by 12 s, and a deposit that returns after a reorg would still be missed |
| Announcing it beside the deposit's `sent` | That is in Ashgrove's events. If the reader had yet to reach the fill's block, no `reorg` would ever void it |
| Marking the fill as late in the index | The next replica would not know |
| Always repeating at the delivery | It adds two events to a fast deposit's five |

## Logs that a node omits

The manual said that a node can omit a `Repaid`, which read as if one of three could. It cannot: every query of logs is decided by the nodes' vote.
`TestOneNodeOfThreeChangesNoAnswerByOmittingLogs` passed before any change, for each of the six events that no total covers. A lone node is trusted, and could as well lie about the state that would expose it.

Two of nine omitted `Offered` logs had raised no error in a test. They are the two logs of the one lot that lies in two chunks, and either says all that the other does. With both hidden, the index refuses the block.

A second reading agrees. A majority that omits the same log is outside what three nodes promise, and one node of three is outvoted.

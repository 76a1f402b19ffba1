Status: fixed
Test: go test -C lab ./ledger ./ledger/chain -count 1 -run '^(TestSlowestTransactionKeepsNoBlockWaitingForLong|TestTransactionThatUsesUpItsWorkFailsAndPaysOnEveryNode)$'

# One slow transaction held up a stand-in ledger for seconds

**How it showed.** While fixing [ledgers-4](ledgers-4.md). With 200,000,000 gas, a loop on `MODEXP` took 9.5 s of CPU on
the leader and then again on each follower. The loop on `TSTORE` took 2.3 s, and left gaps of 6 to 16 s on an overloaded machine.

**Cause.** The coordinator's largest batch needs a gas limit of 160,000,000, and some operations take ten times as long for each unit of gas.

**Fix.** A transaction also has a limit on [work](../../docs/ledgers.md#work), which is counted and not timed. One that passes it is stopped, reverted,
and included as out of gas, so it pays and nothing that was accepted is lost. The leader marks such a block, and the other nodes
check it by drafting it again. Every other block is still imported by go-ethereum, which counts nothing.

A deadline was tried first. It could not stop one long call of `BLAKE2F`, let the sender stall every block without paying, and would have
dropped honest batches on a busy machine. Limiting `MODEXP` alone left the gap over 6 s.

**Test.** The first was marked as expected to fail, and keeps its transaction and its limit. It now runs in `TIMED`. The second has a case
for each kind of work, and checks on a second node that the transaction paid and left nothing, and that the next one ran. Without the limit, its
seven costly transactions succeed.

**Cost.** The ledgers differ from Ethereum for such transactions, and `eth_estimateGas` does not foresee it. Above 30,000,000 gas the leader
runs the slower, traced interpreter, at about 10 ns more for each instruction. A batch of 128 KB takes it 0.1 to 0.2 s in all.

**Tried against it.** Twenty-four loops were timed with 200,000,000 gas, on a busy machine and a state of 1,000,000 accounts. `MODEXP` now takes 0.6 s
of CPU, `KECCAK256` 0.8 s, and cold accounts 1.3 s. The slowest were the plainest instructions, at 1.7 s. A first version counted no instructions, and
`KECCAK256` then took 2.4 s. In a run with floods, the largest batches used at most 14,000,000 units of 200,000,000, and 10,000 single transfers
in one transaction used 104,000,000.
A second reading ran 21 more loops (logs, copies, creations, calls that grow memory, recursion, `SELFDESTRUCT`), each in an EIP-7702 transaction with
an access list, under Prague and Osaka. The follower agreed with the leader on every block, and none took over 1.8 s of CPU. With the present contracts,
floods of 10,000 singles and of 30,000 in batches all ended on both ledgers under Prague, and no transaction used over 104,000,000 units.
By reading, a slow `eth_call` occupies a core but holds up no block.

Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestACallIsMadeOnceThoughItsReceiptIsTenBlocksLate$'

# An admin's call is made again if the nodes withhold its receipt

**How it showed.** In the cases tried against [clients-65](clients-65.md). The only node gave each receipt ten blocks late, and `refuse` was carried out twice. What the command reported was true.

**Cause.** A nonce that is used, with no receipt after six blocks, is taken for another command's. The call is then sent with the next one, up to eight times.
A pause or a cancellation does not wait those blocks if the node answered `nonce too low` ([clients-67](clients-67.md)).

**What it could do.** The second call has the same data as the first. **It cannot end a monitor's pause, and it moves money only as any account could.**
Where the contract refuses it, the command exits 1 although the first went through. The table is from reading the contracts. `resume`, scheduling, `pause` and the cancellations were also run.

| Command | The second call | Moves money | Ends a pause |
| --- | --- | --- | --- |
| `resume` | Is refused: it names one pause, and each pause has a new ID. With a monitor's pause in between, it failed with `WrongPause` | No | No |
| Executing `repair`, `rotate`, `close`, `caps`, `terms`, `confirmations`, `checkpoint-size`, `payout-rules`, `nominate-admin` or `set-guardian` | Is refused: the first took it off the schedule | No | No |
| Scheduling any of those | Is refused, unless the change was cancelled in between. **It is then scheduled again**, with a whole new timelock, after which `--wait` executes it | Only by that change | No |
| `hand-over` | Moves the rest of the dollars, if the token's limit left any, as any account may even in a pause. Otherwise it is refused | To the same successor | No |
| `collect-fees` | Sends the fees that have come in since, as any account may | Fees, to the fee recipient | No |
| `refuse`, `allow` | Undoes the opposite command in between | No, but later deposits are refunded and not credited, or the reverse | No |
| `add-monitor`, `remove-monitor` | Undoes the opposite command in between, so a monitor can lose its right to pause | No | No |
| Lowering `caps` | Undoes a raise in between, and is refused if it would raise one | No | No |
| `pause` | Undoes a resume in between, and changes the pause's ID | No | No |
| `cancel`, `cancel-all`, `withdraw` | Also removes what was scheduled, nominated or proposed in between. `cancel` is otherwise refused | No | No |
| `replace`, `accept` | Is refused: the endorsements, or the nomination or proposal, are used up | No | No |

**Fix.** Before it takes another nonce, the command reads each block's list of transactions, by hash, from the head back to where its nonce was still free. Of three nodes or more, most must give the same list.
If one of its own is there, it says so and waits for the receipt. If it cannot read them, it says that it cannot tell, and tries the search again.
A pause or a cancellation gives the search 1 s, and is then sent again ([clients-88](clients-88.md)).

**Test.** That case, and these, which all failed with the search taken out: `pause`, `cancel` and `cancel-all` with late receipts, accepted or refused; a node that hangs on blocks; one of three that lists them as empty;
and a reorg that puts the call below the head at which it was signed.

**Cost.** A call that loses its nonce takes a request to each node for each block since it was first sent. While the nodes withhold its receipt, or those blocks, the command waits until it is stopped.
A pause or a cancellation that loses its nonce can come 1 s later.

**Tried against it.** The test of clients-67 passes with its limits unchanged. The blocks that are searched need not be final, which is [clients-87](clients-87.md).
In a second reading, five tests failed with the search taken out. Outages found [clients-90](clients-90.md) and [clients-92](clients-92.md).
By reading, strangers cannot start a search, which takes a lost nonce, and a block's list would need about a million transactions to pass the limit on a reply. Full blocks slow it, and none was run.

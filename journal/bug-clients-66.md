Status: open
Test: go test ./internal/admin -count 1 -run '^TestACallIsMadeOnceThoughItsReceiptIsTenBlocksLate$'

# An admin's call is made again if the nodes withhold its receipt

**How it showed.** In the cases tried against [clients-65](bug-clients-65.md). The only node gave each receipt ten blocks late, and `refuse` was carried out twice. What the command reported was true.

**Cause.** A nonce that is used, with no receipt after six blocks, is taken for another command's. The call is then sent with the next one, up to eight times.
A pause or a cancellation does not wait those blocks if the node answered `nonce too low` ([clients-67](bug-clients-67.md)).

**What it can do.** The second call has the same data as the first. **It cannot end a monitor's pause, and it moves money only as any account could.**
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

**Not fixed.** The command would have to read the state again instead of repeating the call, which changes how every task is sent. That was not tried.

**Test.** It is expected to fail.

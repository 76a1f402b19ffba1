# The guardian, and the way to a successor

## Who stops a stolen admin

**Problem.** The timelock gave notice that nobody could act on. An audit's stolen admin paused the bridge, scheduled new signers and unlimited caps,
waited, and emptied the Vault in one block. A guardian that can cancel fixes that, but raises two questions: how the stolen admin is then replaced, and
how a guardian that cancels everything is removed.

| Option | Why not |
| --- | --- |
| The guardian cannot cancel its own removal | A stolen admin removes it, and then does as it likes |
| The guardian can name a new admin | The guardian is then the admin, one timelock later |
| A longer timelock that nobody can cancel | It only delays the theft, since the admin can pause meanwhile |
| **A quorum of signers decides between the two** | Chosen. The signers are already independent of both, and their keys are already checked on chain |

Any two of the admin, the guardian and a quorum of signers can therefore replace a role. Stolen keys are copies, so the honest party can always get the
opposite proposal endorsed. While both stand, neither can be accepted, which turns a takeover into a stalemate. Requiring four signers was considered, but
two dishonest signers could then keep a stolen admin in place.

A thief can schedule changes faster than a guardian can read them. So at most 64 can be pending, one call cancels all of them, and one view lists them, which
also spares the monitor and the API any search through logs.

## Three contracts instead of one

With everything in it, the Vault had 26,215 bytes at 200 optimizer runs, against a limit of 24,576, even with the roles in a contract of their own.

| Step | Vault, bytes | Burn, gas (limit 58,000) |
| --- | --- | --- |
| Roles, signers and timelock in `Governance` | 26,215 | |
| References and signature checks in `References` | 24,532 | |
| Our own EIP-712 digest instead of OpenZeppelin's | 24,086 | 61,268 |
| The token knows its first Minter without reading storage, and `Repaired` logs its calldata | 23,773 | 58,494 |
| A single transfer does not go through the batch's writer | 22,415 | 56,920 |

The split was made for size, and turned out to simplify the move to a successor. A successor shares both contracts, so roles and used references carry over
with no code at all, and a successor that is still waiting has no admin of its own to steal. Timelocked calls are still made on their target, which asks
`Governance` whether they were scheduled, so no contract makes arbitrary calls.

## The move

Neither ledger can see the other, so neither contract can know that the bridge is drained.

| Option | Why not |
| --- | --- |
| The timelocked call names the final counts | They are not known until the bridge is closed, so it would stay closed for a second timelock |
| The admin says when | A stolen admin could execute an approved move early, and strand every transfer that was under way |
| The successor continues the same lanes | Nothing needs draining, but every service would read two contracts' logs for good |
| **Signers endorse the drained state** | Chosen. The contract puts its own hashes into the digest, so an endorsement fits no other state |

Closing cannot be undone, because the other ledger may already have moved. A bad successor is replaced by closing again to another. That left a hole at first:
endorsements of an earlier choice stayed good, so an admin could move the two ledgers to different bridges. The digest now counts the closings.
`lab/model/handover.pml` holds in 220,704 states, and fails without the endorsement, without finality, or without that count.

Debts cannot be copied, because creditors are not listed, so a successor reads each from its predecessor until it first changes. The list of refused
recipients moved into the token, where it costs a mint nothing extra. Allowances do not carry over: a sender who used one must approve the new Vault.

## Changing the confirmations

New confirmations apply to the entries of later blocks. The contract keeps the previous values and the block of the change, which makes finality a pure function of any
recent state (`protocol.Confirmations`). The first version allowed a second change once the earlier entries were final under the previous values. After a rise from
3 to 100, a second change would then have applied 100 to entries that were already final, and signers would have halted. It now waits for the larger of the two.

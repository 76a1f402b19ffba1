# A review of the admin's commands, the takeover and deploying

The port to executors and permanent contracts was read once by someone who had not written it. Each suspicion was tried on the real
contracts in memory, and each fix has a test that failed without it.

| What was wrong | Cause | Fix |
| --- | --- | --- |
| A stolen admin stopped its own replacement for good | The commands refused a monitor as the admin, and `add-monitor` has no timelock | Only `nominate-admin` refuses that |
| A stolen admin without an executor swallowed the guardian's `cancel-all`, or made it fail | Any address that answered `owner()` passed for an executor, and a key or a Safe can be given any answers | An address is asked only if its own code has `runUrgent` |
| `pause` and `cancel-all` said `done` and did nothing | One node named the executor and the Governance, and the others only confirmed what that decoy said | Most nodes must also show those contracts in service, or the call is planned again |
| A pause counted as final after a reorg had undone the handover | A waiting successor takes a pause too | The same check |
| A file from before a move could neither pause nor cancel | The status was refused | Urgent calls follow the move. The check above makes that safe |
| `pause` exited 0 with version 1 still running | It only warned | It pauses both |
| One forged delivery between a takeover's handovers stopped the second for good | The commands waited for a repair, which version 1 cannot plan once an end has retired | They warn, and the new bridge has the shortfall |
| `accept admin` before the handover left no program that could resume version 1 | Only the runbook kept the order | It refuses |
| An Inbox seeded for another bridge passed verification, as did an end with a false remote custodian | Those arguments go to storage, and not into the code | The creation's data must begin with the file's addresses |
| The shortest plan for a successor switched `one_delivery_per_block` on | It took a new bridge's default | It takes the predecessor's, and signers are told of a change |

No fault was found in a command running twice or out of order, cosigners' data, a wind-down's endorsements, the order of a move, or
deploying again after a crash or a reorg. The last was only read. The `--audit` file is tied to blocks of the reader's own nodes, and is
only as honest as whoever made it.

## The replaced tests

They are as strict about the outcome, with two exceptions.

- `TestResumeWaitsUntilTheBackingIsFinal` had gained a `refill`, because a resume no longer waited for a finality tag without one. The old case is back, with the wait.
- The tests of a half-made move were deleted, though a takeover has the same states. Bringing them back found the stall above.
  `TestATheftAfterTheFirstHandoverDoesNotStopTheSecond` and `TestAForgedRefundToAWaitingVaultIsNotPaid` now cover both orders, but not at random.
  Two old claims do not hold for a takeover, since this program does not audit version 1. A debt that is forged in the old Vault after the Minter's
  handover counts as true. And only the takeover's commands, not the audit, report a transfer that a retired end left behind.

# Relaying at any distance and any volume

## The problem
The coordinator kept a mirror of every entry that was not yet settled, and read each source block whole. A review showed
four ways in which that failed:

- One block of 72,000 deposits was too large to read, which stopped all deposits for good.
- Behind about 75 minutes of backlog, the mirror was thrown away before it was complete, again and again. One capped
  transfer kept every lane's later entries in memory.
- A standby held its rival only to the first batch that it would have sent itself. A rival that delivered 2,500 of each
  block's 3,600 payouts kept the standby idle, and release p99 reached 83 s.
- In full blocks the coordinator planned its pending batches again with other boundaries, so they overlapped. One pause
  reverted nine batches, and each revert raised the tip by half, which made 38 times in all.

## The design
The relayer holds a window of 40,000 entries after each lane's cursor, and reads it by entry number before the entries are
final. It folds them from the cursor's hash, so a signed position that the window contains proves every entry before it.
Every read is a job that runs outside `Step`. A quorum therefore waits for no request except the send.

Without a mirror, the relayer no longer knows which checkpoints honest signers will sign. It keeps each feed's signatures
unverified, in a space of that feed's own, and verifies them once a threshold of feeds agree. Verifying on arrival was
rejected by argument: a dishonest signer has a valid key, and could cost 448 verifications with every reply.

## Options that were measured
These figures come from `internal/services/coordinator/traffic_test.go`, which runs the real relayer on a simulated clock against a
model of the inbox, with the peak scenario's amounts. Each alternative is a change of one line, and was not committed.

| Question | Option | Result |
| --- | --- | --- |
| How much room does a batch count on? | What the head block has left | A ten-minute outage of payouts had not cleared after 396 s, because the Vault's bucket is empty after each block |
| | **What the next block will have** | 156 s |
| Which lane gets the Vault's bucket first? | The lanes take turns from the first batch | 192 s. A run cannot stop short of a checkpoint by choice, so lanes 1 and 2 take nine tenths at once, and lane 0 is left to drain last |
| | **Lane 0's batches for the block are counted first** | 156 s |
| When does a coordinator 500 ms away send its next batch to the Minter? | When it has seen the last one included | 5 batches in 10 blocks |
| | **One block time after the last** | 10 batches in 10 blocks |
| What does a standby hold its rival to? | The first batch that it would send | With a rival at 2,500 a block, a transfer waited 43 s within two minutes, and the wait was still growing |
| | **All that it would send, added up from block to block** | 15 s. With rivals at 400 and 3,300 a block, 22 s and 15 s |

Sending by the clock has a price. If the delay varies, two batches can reach one block, and the second reverts. That costs
its calldata, so a coordinator whose round trip is under a fifth of a block still waits to see each batch included.

In the same model, with the caps raised, one block of 3,000,000 entries drains at 2,449 a second to the Minter and 1,748 to
the Vault, where `max_entries_in_flight` is the limit. The relayer never has room for more than 99,000 entries, or 10 MB.
On a year-old bridge the first delivery takes 20 requests.

## On the lab's network
Each row is one shortened run at peak, on a machine that was busy with other tests. The last three used fewer confirmations
on Ashgrove, so that they would drain sooner.

| Scenario | Traffic | Mint p99 | Release p99 | Gas wasted, Ashgrove and Brindle |
| --- | --- | --- | --- | --- |
| `hosted-nodes` | 100 s | 5.03 s | 15.31 s | 0.0%, 0.0% |
| `peak` | 72 s | 2.50 s | 12.61 s | 0.0%, 0.0% |
| `peak`, with both coordinators wiped and away for 9 s | 115 s | 7.52 s | 13.52 s | 0.0%, 0.0% |
| `slow-rival` | 72 s | 5.19 s | 24.86 s | 1.4%, 7.6% |

After the wipe, mints resumed within 2 s of the restart. In `slow-rival`, the dawdler's first block of Ashgrove had only 645 of
the 4,700 payouts that were waiting, which is close to the case of a dead rival below. The standby delivered the rest in the next.

## Wrong guesses
- We believed that filling the lanes in the inbox's own order always gives a small delivery that the Minter accepts. It does
  not when only one checkpoint fits a transaction and each lane ends at a different height checkpoint. The last resort is
  now one lane alone, up to a lane checkpoint.
- The first version changed nodes when a lane's last read had failed. A node that withholds logs makes the reader alternate
  between failing and searching, so the failure never lasted long enough. A lane now counts as failing until it gets entries.
- Expiring signatures one at a time would have stalled a bare quorum with one lagging signer, because the other feeds are
  asked only for what is newer than their last signature. A feed's signatures now expire together.

## What remains
- A standby cannot see its rival's mempool. If the rival stops altogether, a payout that was signed just before one of
  Ashgrove's blocks waits for two more, which is 26 s.
- While a backlog in lane 1 or 2 empties the Vault's bucket in every block, a new transfer in the other of those lanes
  waits one block longer. It then goes first. Lane 0 has its reserve.
- If only one checkpoint fits a transaction to the Minter, a backlog in one lane makes the others wait until they have half a
  checkpoint, or until there is space beside it. The rule for small deliveries leaves no other choice.

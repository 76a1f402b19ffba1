# A standby that watches the mempool

**Problem.** In `broken-routes`, Brindle's releases had a p99 of 24.2 s in the worst minute, and of 21.2 s over the whole run, against a floor of 12 s. The broken routes had no part in that: the run without their faults had the same figures.
The report's series showed one late block, the one after the leading coordinator was killed. A standby learned of that only from a block without deliveries, and Ashgrove's next is 12 s later.

| Option | Outcome |
| --- | --- |
| Both coordinators send every batch | Not built. The copies revert, but pay for their calldata, and take room in full blocks |
| Coordinators send each other heartbeats | Not built. They would need each other's addresses and a port, and a process that answers may still be unable to send |
| Send releases as they come, so that a stop loses fewer | The last seconds' releases still lose the block, and the worst minute's p99 is made of those. Gathering also saves gas |
| Read the Vault at the `pending` block | Not built. Many nodes have no such block, and the lab's have none with the mempool in it |
| **Count the rival's transactions in the mempool** | Kept. It takes two `eth_getTransactionCount` for each block, and a log and a receipt to learn who the rival is |

The standby counts 6 s before the block. It counts again 0.4 s after it would itself have sent, which is about 1.3 s before the block. If there is new work and no new transaction, it takes over.

A mempool can hide a healthy rival: its transactions may be private, or slow to spread. So absence counts only after two blocks in a row in which the rival showed in time, and each alarm doubles that number.
A rival that is never seen is judged by blocks, as before. A stranger who shows transactions that do nothing gains just that too.

| Longest wait in the simulation, when the leader stops | Before | Now |
| --- | --: | --: |
| At 50 releases a second, 0, 5 or 9 s into the block | 24 s | 12 s |
| At 2 a second, 0 or 6 s into the block | 23 s or 17 s | 12 s |

On real processes, a short `real-peak` whose leader was killed had 14.1 s in the worst minute of releases, in one run on an overloaded machine. The standby took over by its count.

## What went wrong

- The first version raised a false alarm after every reorg. The rival replaces its orphaned batches, so its count does not grow. A reorg now starts the sightings anew.
- On a machine so short of CPU that a block of one second took four, two healthy coordinators displaced each other twice in five minutes. That costs only gas while blocks have room, so a standby does not look after a full block.

**What is left.** A leader that stops after its first batch in the last 6 s before a block still costs the later releases that block. So does one that is lost in its first three blocks, or under a trickle with nothing new in those seconds.

**Second reading of the changed tests.** Those of exact tips now expect one wei more, which is the change itself. They still compare exactly, or with a bound that moved by that wei, so they are as strict.

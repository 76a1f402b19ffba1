# Accounts on the gateway

A partner's API key could read and cancel another's payments, and adding a partner meant restarting every replica. The first step gave each
table of the file an `account`. This entry is about managing accounts while the gateway runs, and about keeping them apart.

## Where accounts live

| Option | Why not, or why |
| --- | --- |
| Only in the database, with the file imported once | At 47ddc915 one revokes a key by deleting it from the file. An imported key would outlive that |
| Each replica enrols its file at every start | During a rolling restart two files fight over the same rows, and a start needs a write |
| Reload the file on a signal | No HTTP, no author, and nothing makes the replicas agree |
| **What the owner stores lies over what the file declares** | Both become the same records, with one lookup, one set of limits and one list. A key of the file is revoked by storing it as revoked |

An owner's key is only in the file. If it could be revoked in the database, a restore would bring it back, and it could then confirm the list that has it.
The price is a restart to remove one. The commands go through HTTP and not to the database, so there is one path, and each change has a key's name as its author.

**Obeying within two seconds.** `LISTEN` does not exist on SQLite, and its silence proves nothing. A query for each request would be a second round trip beside each group commit.
So a request is judged by a copy whose read began at most a second before, and it waits for a new read otherwise. No timer has to notice a failure: without a read there is no answer.
A key that is refused is looked up once more in a copy that is newer than the request, so a new key works at once on every replica. Reads are 50 ms apart, so strangers cost at most 20 a second.
A request is judged again after its body has come, since that may take ten seconds. A read fetches only the accounts that have changed.

**A repeated request for a key.** The secret is not stored, so a lost answer cannot be replayed. Replacing the secret on a repeat fails if the first attempt arrives last.
The secret is instead an HMAC of a stored salt under the owner's secret, which a repeat can compute and a reader of the database cannot.

**After a recovery.** A route counts its losses, and the list is unconfirmed while their sum is not the one that the owner last confirmed. It counts when a route goes stale, too, because the other routes may go on.
The price is that one stale route holds the keys on all of them, until the owner confirms.
A change is followed by a link on the ledger, as an acceptance is, so a restore that loses only a revocation is noticed.
Holding the keys of every gateway would have added a step to 47ddc915's runbook, for a gateway that has nobody who could take it. So one that never had an owner is spared.

## What leaked

The test gives one gateway other accounts' payments and a second none, sends both every operation of the OpenAPI file, and requires equal answers. It needs no list of what is secret.
Thinking in those terms found three leaks that looking for another's payment IDs had not:

- **Cursors** were places among all payments, so two of them told the others' volume. They are now encrypted for one account.
- **Ledger references** belong to the treasury, so an account could probe or use up another's. Prefixing them silently would make the ledger differ from the request, so the caller must write the prefix.
- **An order marked as a contract's** has no checked signature, and it kept out another account's true order with the same reference. Across accounts it no longer does.

## Fair queues

| Option | Why not, or why |
| --- | --- |
| A rate limit for each account | Someone has to guess it, and it wastes the room when the others are quiet |
| A table of queued payments by account | A row for each payment, which the pages exist to avoid |
| Each account's first page in the state | Raising it needs a search, and every commit rewrites the state |
| **Each process keeps the queued pages, and reads one again when its checksum changes** | No new rows. A look reads 16 bytes for each 128 queued payments, which `max_queue` bounds |

Turns in the queue are not enough. The ledger runs batches in the order of sealing, and sealing went on until 16 batches and two blocks were waiting.

| Bound on what is in flight | Why not, or why |
| --- | --- |
| A window that grows until a block overflows | Each probe makes the others miss a block, and a slow start costs a legitimate peak |
| Half a block for all backlogs together | It holds back the larger accounts of an ordinary peak that would have fitted |
| **An account may have as much as is still free** | A switch's dynamic threshold for its buffer. One flood gets half of what the others leave, k floods get k/(k+1), and there is always room |

Only the last was built. Its cost is that one large account beside a partner gets half of each block, which is EIP-1559's target. The gas is estimated, and the bound holds while the estimate is over half of the truth.
Deferred payments are still taken in the order in which they fall due, whoever has them.

## Runs of `account-flood`

Ashgrove's blocks have 3,000,000 gas, which is about 110 deposits a second. One account sends 1,200 a second, and 99 others send 25 between them. Times are the others' p99s.

| A full queue refuses | Traffic | To be accepted | To a block | The worst account, to a block |
| --- | --- | --- | --- | --- |
| the accounts with an even share of it | 2 min, usual finality | **9.49 s** | 12.52 s | 13.50 s |
| **those with half as much as the largest** | 1 min, two confirmations | 0.056 s | 13.91 s | 14.49 s |
| the same, at edc43804 on 14 cores of its own | the same | 0.055 s | **14.05 s, which fails** | |

An even share was a wrong guess: ordinary accounts are uneven too, and the larger ones got 429 before each block. In the first run, the blocks after the first used about 1,660,000 gas.
Each row is one run.
The scenario floods only deposits, and sets `max_queue` to 20 s so that it drains soon. No run was made without the bound on what is in flight.

### Where the last two seconds went

The floor is 12.4 s: a payment that just misses the last short batch, which goes 0.6 s before a block, waits for the next block, and the p99 leaves out 0.12 s of that.
We suspected the shares, but a list of each block's transactions showed that they held. From the third block of traffic on, the flood had seven batches, the others two, and the block 1,650,000 gas.

The first block was the cause. The ledger had made only one, so the gateway knew no block time, and sealed a short batch every 0.4 s. Each took about 110,000 gas for ten payments.
Thirteen of them filled what the flood had left, and the six after those missed the block. That is 2.4 s of traffic, or 4% of the run. A ledger with no schedule, or a gateway that starts just after a missed slot, does the same.

| Option | Why, or why not |
| --- | --- |
| Assume 12 s until the block time is known | It is right for one ledger only |
| Charge short batches to the accounts' shares | The block is then full just as early, and the same payments miss it |
| Wait longer with each batch in flight | The wait is longest just before the block, where it costs most |
| **Space short batches so that they take at most half of the ledger's gas** | Chosen. That is 1.5 s here, and changes no deposit's or burn's wait on blocks of 12,000,000 or more |

The change ran in turn with its parent, 2fc12972, on a quiet machine with 32 cores. The scenario was unchanged, and every payment ended once.

| In three runs | To a block, p99 | The worst account | To be accepted, p99 | Verdict |
| --- | --- | --- | --- | --- |
| Before | 14.14, 14.51, 14.53 s | 14.68, 15.04, 15.07 s | 0.021 s | failed three times |
| After | 12.93, 12.81, 13.13 s | 13.21, 13.17, 13.49 s | 0.021 s | passed three times |

One more run before the change, on shared cores, passed with 13.90 s. What is left above the floor depends on where the first block falls between two short batches, and was at most about 0.7 s.

# A status, a balance and a quote without an index

The Go client and the commands have only nodes and the signers' feeds. This file covers how they choose the blocks to answer from, and how they find a
transfer in the logs.

## Answering at once

**The problem.** A node that has just been cut off still has a recent head, so it denies a transaction that exists. The client tried to rule that out by proving
that its block was the newest. Each proof had a hole, and each patch added a wait or a witness:

| Proof | The hole that was found next |
| --- | --- |
| The head is younger than `max_head_age` | A node that was cut off 20 s ago ([outside-5](bugs/outside-5.md)) |
| Wait for a block that is stamped after the question | A slow clock ([clients-24](bugs/clients-24.md)) |
| Take the time from three signers | A proxy's dates, a suspended machine, a ledger that stamps ahead ([clients-72](bugs/clients-72.md)) |
| Also reach the signers' heads | Signers that lag as the nodes do, have restarted, or have no head |
| Link each block to the head, and send control requests, in case the URL is a load balancer | One that chooses by the hash ([rpc-45](bugs/rpc-45.md)), and a request for every block since the transfer ([rpc-53](bugs/rpc-53.md)) |

The wrong guess was that some further witness would close the last hole. None can: delay every message and every clock alike, and the reader gets the same bytes.
Meanwhile a healthy network paid for all of it, and a balance failed when one of three listed signers was frozen.

**The choice.** Stop making the claim. An answer is true of the two blocks that it names. A caller that knows of a later block passes it, and a client remembers the blocks of its own payments.
`max_head_age` stays, as the one check. Both versions of the command, run alternately at random moments against one network with 12 s blocks and three nodes of each ledger:

| ms, three runs each | With the proofs | Without |
| --- | --- | --- |
| `balance` | 8,236; 10,358; 5,554 | 55; 56; 56 |
| `deposit --quote` | 9,928; 8,467; 11,526 | 50; 68; 48 |
| `status` of an unknown hash | 6,504; 7,964; 6,625 | 41; 46; 52 |

Nearly all of the gain is the wait for a block, which was half of 12 s on average. The clocks and the links went in the same change, so their share was not timed. The links' cost
showed in requests: a deposit 12,000 blocks old took 12,015 under a finality tag, and one 21,000 blocks old now takes under 15. Of the 50 ms that remain, 27 are the program's start, and 13 of those are spent parsing the contracts' ABIs.
`trestle-lab answers` prints the present figures. [Earlier figures](earlier-figures.md#answers) has a whole run.

**What it costs.** A lone node that was cut off within `max_head_age` now gives an old answer, with its blocks, where the client used to wait and then fail. A lone URL that mixes nodes can give a false one.

### Round trips

With nodes 100 ms away, a connected Go client takes:

| Answer | ms | Round trips |
| --- | --- | --- |
| Balance, quote | 206 | the heads; all state at their hashes |
| Pending, unknown | 310 | the heads; the receipt, the transaction and the state on both ledgers; whether each node still holds its head |
| Final | 524 | those three; the delivery's logs beside the receipt's block; the same check of the head |

A command takes two more, to connect. Logs and receipts name no block hash, so each is followed by that check. Without it, a reorg during the read gave one branch's
transaction under the other's name (`TestAReorgDuringAReadMixesNoBranches`).

- **Heads from a subscription** would save the first round trip. This was not built: a node that is polled over HTTP is up to 500 ms behind in that cache, so a caller who had just seen a block through another
  program could get an answer from before it. A question therefore asks for the heads. Only a client that pays or waits follows them, on a second connection.
- **Asking both ledgers for everything at once** wastes two reads of state on an unknown hash, and two of the transaction on a known one. By count, it saves a round trip on each.

### When the ledgers do not fit

Two heads are not one moment. If the source's nodes lag, the inbox can have consumed entries that the source does not yet show, or does not show as confirmed. A forgery looks the same.

| For a number that is consumed, with the source's entry unconfirmed | Why not, or why |
| --- | --- |
| `confirming` | It was tried first. The outside check found it false, since the destination's named block has delivered the entry |
| `minted`, but not final | An entry holds no reference. On a lost branch, a dropped payment would be called minted because its twin was |
| "cannot tell", as before | One such transfer fails a whole list |
| **`held`** | It is true of a lag, a shorter branch and a forgery alike |

So that a lag does not show `held`, the client then reads again, at the destination's last block that is stamped no later than the source's head. It gives that answer if nothing in it is held.
A real forgery thus shows once the source has made its next block.

### Quotes

A quote had its own copy of some of a payment's checks, and lacked the minimum, so it said that 0.50 fits. Both now gather the same facts in one round trip, and judge them with one function.

## Finding a transfer

**The problem.** The inbox's cursor says that a number was consumed. It does not say by which transaction, or whether the entry was minted, skipped, parked or voided.

| Option | Why not, or why |
| --- | --- |
| Halve over blocks, reading the cursor at each | It needs an archive node |
| Read logs back from the head | It grows with age: at peak, every delivery since |
| Start at the destination block with the source block's timestamp | Clocks differ, a reorg restamps, and a pause or a cap makes the gap any length |
| Halve over blocks, reading the nearest log at each | Built first. A year-old entry took 37 requests with a log in every block, and 174 with one in every hundredth |
| **Ask for the entry's chunk** | Events are now indexed by chunks of 64 entries, and each names the block of the one before. A recent entry takes one request |

For an old entry, the client probes 16 ranges of blocks at once and narrows to the nearest results. That finds one among a billion in under 15 round trips (`TestScaleAnOldTransferIsFoundInFewRoundTrips`).
A lane that is idle for hours at a time is the worst case, since the probes miss and each burst costs a round trip. The first three options were not built.

**Consumed is not paid.** After a forgery the cursor is past a transfer that nobody credited. So the entry in the `Delivered` event is compared with the source's, and a difference makes the transfer `held`.

**Signatures.** Counting feeds that have some checkpoint past the transfer would let two liars and one honest signer look like a quorum. The count is of distinct, current signers on the same checkpoint.
It stops at the threshold. Short of that, once most feeds have answered, the rest get as long again and at least 25 ms. A frozen signer used to cost the full timeout of 2 s.

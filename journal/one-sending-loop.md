# One sending loop

## The problem

Go had three loops that sent a transaction and raised its fee until something happened: the client's (660 lines with its mempool reading), the admin's (630) and
deploy's. Only two used `txmgr`, and each had its own rules for nonces and fees, so each fault had to be found three times.

Two faults showed that the client's rules were wrong, and not only incomplete.

- Any refusal raised the fee by half. Sixteen payments at once, through a node that takes one pending transaction of an EIP-7702 account, were mined with tips of up to 438 gwei
  where the node suggested 1.
- To get past a stuck transaction without cancelling a stranger's, it read mempools by three methods and kept hashes on disk. That cannot be made to work
  ([clients-13](bugs/clients-13.md)), and each patch could bring back a cancelled payment ([sdk-69](bugs/sdk-69.md)).

## The design

`txmgr.Ensure` takes a job: `Done` reads the effect from a block, and `Next` says what to send. An `Account` owns a key's nonces, and any number of jobs share it.

- **Fees.** "Underpriced" raises a fee, and so do three blocks that pass over the account's first pending transaction. One that only waits its turn follows the market and no more.
  The arithmetic is in `fees.go`, which the coordinator's `Sender` uses too. The `Sender` already raised only on "underpriced", and a test now holds it to that.
- **Calls that the ledger would run twice** keep one nonce from their first signature, even if a node refuses them, since a node can refuse a transaction and still mine it. The admin's search of blocks for its own call is then not needed.
- **Other programs' transactions.** The only thing read of a mempool is the pending nonce. Without it, a fresh offer would silently outbid a cheaper transaction of a wallet.
- **Many jobs.** They share one read of the head and the nonce. A job whose transaction is pending makes no request until its nonce is used or it is due. 1,024 are under way at once, and 32 make requests.
  A refusal behind the account's own transactions lowers that window to the depth at which it came, and each block that makes progress doubles it.

## Options

| Question | Not chosen | Chosen |
| --- | --- | --- |
| Who drives the jobs | A goroutine for each account. It needs a lifetime, and one slow `Done` would hold up the rest | Each caller's own goroutine, with shared reads |
| A stranger's pending transaction | Wait until it is mined. Parallel commands with one key would then get one payment a block | Queue behind it. Only a call that runs once waits, so that it never lies in a mempool behind something unknown |
| A stuck one | Move the job's call to that nonce. The copy left behind reverts, and costs more than an empty transaction | Put an empty transaction there |
| A gap after a reorg | Fill it with empty transactions | Move the job's call down into it |
| An idle ledger | Raise the fee on a timer. A halted ledger would then take every fee to its maximum | Send again after 15 s, at the market's price. Only an admin's call or a creation pays more, and only on a ledger that may idle |
| A payment behind a stuck transaction that it may not replace | Exit. Its own transaction is out by then and would be left untended, each retry would queue a copy that reverts, and parallel commands would fail whenever the first needs a third bump | Name the nonce and the flag, and wait. The wait ends with its cause, or with `--timeout` |
| What a finished job had mined | Keep it, and offer it again after a reorg. `Pay` would then race its own old transaction | Forget it. A job that cares has a `Final` |

These were decided by reasoning, except for the gap. The first version filled gaps. It took three blocks for each missing nonce, and a node that named a pending nonce of 1,000 would have been paid for 1,000 empty transactions.

## Numbers

| | Before | After |
| --- | --- | --- |
| Highest tip of 16 payments through a node that takes one at a time, where it suggests 1 gwei | 438 gwei | 1 gwei |
| 100 such jobs, in simulation | | 100 blocks, under 3 offers each |
| 3,000 jobs at once, in simulation | | 4 blocks at most, 1 offer and under 8 requests each |

## Wrong guesses

- Raising a fee only on "underpriced" looked like a pure restriction. But the old rule had hidden that the pinned geth and Besu refuse a low tip in other words ("gas price below minimum"), so the list of words had to grow with it.
- The loop first read the nonce before it asked `Done`. A retry of a paid order then failed on a node that could not serve the nonce, which it does not need.
- Replacing whatever is stuck looked harmless between two programs with one key. On a halted ledger each took the other's transaction for stuck, and in simulation they
  reached `max_fee_gwei`. A job now outbids an unknown transaction once for each block.
- A bump whose reply was lost was forgotten. If it had reached the mempool, the next bump met it, and took it for a stranger's for good. It is now sent again unchanged until a node answers.
- Once a transaction was passed over, only its bump was sent. A key that could pay for the first and not for the second never got a lost transaction back into the mempool.
- Halving a fee cap that a node does not state could jump from a refused price to one under the base fee, over all that work. A price just over the base fee is now tried first.

## References

A payroll that was run again from a copy with CRLF, a byte order mark, a trailing space or decomposed accents paid everybody twice, since the hash is of the exact text.
Cleaning each reference before hashing would have changed the hash of those already paid, and paid them again. So an unclean one is refused unless it is paid, and a clean one is looked up
with its likely unclean spellings: 7 more reads for ASCII, and 15 with accents. All combinations are needed, because the first line of a file from Windows has both a byte order mark and a carriage return.

# One ledger decides each text

**Problem.** Brindle recorded an instant payment's text, and Ashgrove a deposit's. Looks across the ledgers left a race of one block, which paid 600 for 300 ([open-2](bugs/open-2.md)).
They also needed a second cancellation, the state `half_cancelled`, and an empty first batch that marked an account as a treasury.

| Option | Outcome |
| --- | --- |
| Reserve the text on Ashgrove first | Safe, but the payment waits for Ashgrove's finality, and so is not instant |
| Forbid other uses of the treasury's key | The manual advised that already, and nothing can enforce it |
| No text on an instant payment | Chosen. Its idempotency key is kept for ever, and is logged on the ledger for a recovery |

**Payments that are queued at the upgrade.** To pay them as before keeps the race, for as long as the float is short. To turn them into deposits changes a request that was acknowledged.
They fail, with a reason that says to send the text at standard speed. That is safe even if a deposit has paid it meanwhile.

**What stays.** Texts that were paid instantly are facts on Brindle, so a deposit of an account that has linked batches still looks there. The look can no longer race, except as in [open-2b](bugs/open-2b.md).

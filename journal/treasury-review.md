# A review of the treasury and its recovery

The linked batches, the float and the recovery were read for ways to pay twice, to report a payment falsely, or to stall. Each fault below has a test that failed without its fix. No earlier test had been replaced.

## Faults

| Fault | Fix |
| --- | --- |
| A batch of 1,000 deposits, of which every other one had turned bad after sealing, became 500 groups and ran out of gas. It was sent again at each block, and the chain behind it never moved. One busy recipient being refused is enough | A batch is halved until it fits a transaction. The rest of its orders are unpaid, and go back to the queue |
| Found payments were pruned one retention after the recovery, even if their requests were still queued. A gateway that stayed down for that long paid them again, and so would a long queue behind a pause | They stay while any request from that time is queued |
| A payment that was cancelled after the backup came back as queued, and was paid. The runbook's only remedy needed a screening hook | The command lists the queued payments and stops, until it gets `--cancel` and `--pay-queued` |
| The screening hook's denial failed a payment without a look at the ledger. So an old database whose nodes were out of reach, or a recovered one with a customer's order, reported as failed what had been paid | Denied payments are planned on trial first. Those that are made are followed, and a ledger that cannot be read holds the denial up |
| A cancellation that an old database had confirmed stayed on record, although the recovery found the payment | The recovery warns, and the payment shows as paid |
| A node that still showed a lost link marked a recovered database as stale again | Links up to the block of the last cut count as known |

For lost cancellations, holding each queued payment until its request came again was the other option. It needs no flag, but leaves an acknowledged payment unpaid for good if nobody repeats it.

## The unlimited allowance stays

The Vault draws on an allowance in three places. Two take the caller's own money. `depositFor` needs the owner's signature, unless the owner is the caller. The admin, the signers and a successor Vault cannot draw on it, and the Vault has no proxy.
So only the treasury's key can use the allowance, and that key could move the dollars anyway.

One guess was wrong. The treasury is the sponsor by default, so an unsigned order in its name looked as if it would pass as the caller's own. But such orders go through the Sponsor contract, which is then the caller. A test now pins that.

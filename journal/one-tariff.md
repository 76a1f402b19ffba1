# One tariff for gas under every fork

**The problem.** About 35 figures of gas, in a dozen files of Go and TypeScript, were Osaka's. Amsterdam charges 97,920 for a new storage slot, and lets a transaction have more than 16,777,216 gas to pay for those.
That gave [wild-3](bugs/wild-3.md), [dash-8](bugs/dash-8.md), [purse-21](bugs/purse-21.md) and [schedule-gas](bugs/schedule-gas.md).

| Option | Verdict |
| --- | --- |
| Only estimates | Used for every gas limit that can have one. It cannot size a batch before that is stored, and says nothing of an order that runs out of its own limit, since the call then succeeds |
| Amsterdam's figures everywhere | Not built. By calculation, batches of texts and of signed orders would be a quarter and a third of their size on every ledger that never adopts it |
| One figure for each fork, within 16,777,216 | Not built. A batch of instant payments would hold 55, where it has 175, since any recipient may be a new holder |
| Give a batch of signed orders state gas, and each order 400,000 | Not built. One hostile order could use up the state gas of all, and the transaction would need over 40,000,000 |
| **Execution gas for each fork, and a count of new slots** | Chosen. `internal/chain/tariff` compares the first with a transaction's limit, and the sum with the block's |

The SDK's figures are generated from the same file. A transaction whose size a client chooses takes at most half of a block.

**Measured** on a new bridge, as peak gas, beside the tariff's bound:

| | Osaka | Bound | Amsterdam | Bound |
| --- | --: | --: | --: | --: |
| 60 deposits with texts | 1,545,175 | 2,013,600 | 6,864,647 | 8,254,560 |
| 60 rows | 2,934,473 | 3,497,200 | 13,529,073 | 15,053,760 |
| 80 instant payments of an issuer's token, to new holders | 2,814,518 | 3,985,000 | 10,042,758 | 12,943,800 |
| The first signed deposit of a lane, fast, with a fee and a far number | 251,075 | 400,000 | 698,575 | 1,183,360 |

**A wrong guess.** A compact burn of an issuer's token was given no new slot. It takes 170,000 gas for an owner's first, because the window has a slot of its own there.

**What stays outside.** The coordinator's bounds on a delivery's parts, in `load.go`, only start a model that learns from estimates and receipts ([learning-gas](learning-gas.md)). It takes the price of a slot, the floor for data and the
block's limit from the tariff. `deploy` measures its own figures on the ledger. A fork is recognized by the header's `blockAccessListHash`, so a ledger that reprices without that field has only the estimates, and the halving of what they refuse.

`lab/e2e/forks_test.go` sends every kind of transfer through the Go client, the commands, the gateway and the SDK, under both forks and with blocks of 30,000,000 and 60,000,000. Its four networks run side by side in about 40 s.

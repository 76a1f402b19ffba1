# Shares, claims and a greatest lifetime

One change of the ends fixed [contracts-10](bugs/contracts-10.md), [attest-1](bugs/attest-1.md), [attest-2](bugs/attest-2.md), [attest-4](bugs/attest-4.md) and [known-6](bugs/known-6.md).
[docs/caps.md](../docs/caps.md) has the rules. The permanent contracts kept their bytecode. The Vault has 343 bytes left under the limit on code.

Three independent reviews, by models, read and tested it. None found a way to lose money or exceed a cap. They found these:

| Find | What was done |
| --- | --- |
| A limit on expired deposits stopped all mints at 115% of the cap, and let one batch hold others' deposits for days | Undone. See [attest-6](bugs/attest-6.md) |
| That limit cost up to 171,000 gas more for a delivery | Gone with it |
| Paying old debts used up a lane's share and claim, so that a burn waited over 400 hours | A debt has no share, and yields to every claim |
| A claim stopped remittances for 26 hours with 62% of the cap unspent | Only spending since the claim counts against the others. The claimed payout may now wait the whole 25 hours |
| Three keys could stop the other lanes for an hour by a false claim | A claim's last hour is exclusive only under a slow bucket |
| A small bucket that refills within a block counted as fast, and a rival kept a burn out of it for 40 hours | A refill counts as at least 12 s |
| Under a very slow bucket, or across a later move, the bound does not hold | Both are among its stated assumptions |
| Under a claim, what is shown as left of the cap is lane 0's room | Stated in the manual |
| Three more contracts are no dead ends | Fixed: [vault-2](bugs/vault-2.md) |

The simulation then found that a first delivery in three lanes could run out of gas under a tight `max_tx_gas` (seed 4600473). The coordinator now allows 50,000 for each lane after the first.
Its oracle also learned two causes of a revert: a rival's claim (1000000578), and a claim's last hour that begins while a batch is in flight (4600153).

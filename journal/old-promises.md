# What became of the old promises

Up to 9d57691, [promises.md](promises.md) had 159 promises and 32 limits, under the rule that no row is ever dropped or weakened, and that each broken one is a bug.
`git show 9d57691:journal/promises.md` has their full text.

**The problem.** Three of the rows could not be kept by any program (K15, Q2 and part of Q12). Each attempt to keep them added a mechanism: a wait for a new
block, the signers' clocks, the signers' heads. Each mechanism then became a row that could not be dropped, and an excuse in the judge for the 503s that it caused.
The list described the implementation, and so it forbade a simpler one.

**The options.** Keeping the rule, and adding rows for the new answers, would have kept the mechanisms. Dropping only the impossible rows would have left over
140, most of them one test's case, and about 50 of the 159 were not checked from outside at all. So the list was written anew, with 25 rows that
say what a user or an operator would notice. A detail that a row merely implies stays in its manual and its test.

## Promises

| Old rows | What they said | Now |
| --- | --- | --- |
| M1 | A deposit ends once | Kept as P1 |
| M2 | A burn is released at most once | Kept as P2 |
| M4 | The supply is backed | Kept as P3 |
| M7, M8 | What two and three keys can do | Kept as P4 |
| M3, M5, M6, M11, M16, M17, M19, M20, M22 | One for one, in order, not before its depth, one delivery a block, true logs, exact fees, debts in parts, expiry | Merged into P1 and P2. The same checks run |
| M9, M13, M18, M21 | A coordinator alters nothing, and how the caps count | Merged into P4 |
| M10 | A stuck transfer holds up no other | Merged into O8 |
| M12 | Transfers of 250,000, and 2 million users | Merged into P5. A cap without room for the largest transfer is outside its conditions |
| M14, M23, G1, G2, G3, G4, G5, G8, G10 | Roles, the timelock and the pause | Merged into O4 |
| M15 | A loss falls on all holders together | Not promised by today's contracts. It stays an open bug ([B6](bugs/B6.md)) |
| T1 | The p99 is under 30 s | Kept as P5, with its conditions spelled out. Lateness outside them is a limit |
| T2, T3, T10 | A lagging node, a dead signer, a standby or a shorter branch costs no more than that | Merged into P5 |
| T4, T5, T6, T7, T8, T11 | It resumes by itself, `relay` delivers, and no stranger, block or fee stops it | Merged into O8 |
| T9, T12, T13, T14 | How a coordinator bids, and what it spends | Getting included is in P5, and resuming in O8. The rest describes [the coordinator](../docs/coordinator.md), and has its tests. Above `max_fee_gwei` it is a limit |
| N1 | A fault costs time, and never a right answer | Merged into U2 and O7 |
| N2, N3, N4, N5, N6, N7, N10, N11 | The stand-in ledgers, disks and clocks lose nothing | Merged into O7 |
| N8 | No answer fails without a cause that the manual names | Kept as U5, and stricter. Of the causes, signers, a forged delivery and a branch that regrows are gone. The limit fell from a block and 6 s to 3 s |
| N9 | One node of three alters no answer | Kept as U6 |
| S1, S2, S3, S4, S5, S7, S8, S9 | What a signer signs and serves | Merged into O5 |
| S6, W14 | A service stands aside only for a cause, and says why | Merged into O8 |
| W1, W2, W3, W10, W12, W15, W17, W18, W19, W23, W28 | When the monitor pauses, and which resumes stand | Merged into O1 |
| W4, W9, W20, W24 | The audit | Merged into O2. Its verdict is now of the blocks that it names, which nodes that were just cut off may date before a theft |
| W5, W7, W11, W16, W21, W25 | The runbook and the admin's commands | Merged into O3 |
| W13 | An admin's command concludes nothing from nodes that are not current | Its refusals, and the pause that is always sent, are in O3. "Current" now means U4, and the rest is withdrawn (1) |
| W22, W26 | The admin and the audit wait for the signers' time and heads | Withdrawn (1). That a call takes another nonce only when its own is used is in O3 |
| W27, W29 | No call is made twice after a lost reply, and none is replaced in silence | Merged into O3 and U10 |
| W6, W8 | `deploy`, `doctor`, rotation and secrets | Merged into O9, and the rotation into P5 |
| G6, G9 | A move | Kept as O6 |
| G7 | Nothing is delivered before a finality tag | Merged into O5 and O1 |
| K1, K2, K3, K8, K27 | A reference pays once | Kept as U1 |
| K4, K13, K18, K19, K25, K29 | Exit codes, amounts and refusals | Merged into U9. How the SDK tells a key from a contract is [its manual's](../docs/sdk.md) matter |
| K5, K16, Q1, Q4, Q8, Q16, Q19 | Stages, lists and reserves are true | Kept as U2, and stricter: by hash, with no 5 s of doubt, for the commands and the SDK too, and in incidents too |
| K6, Q2 | "Has moved no money" is true, and a 404 is never lag | Withdrawn (1, 2). U2 and U3 replace them |
| K7, K15 | A balance, a quote or a status is of the newest blocks | Withdrawn (1). U2, U3 and U4 replace them |
| K21, K23, K28, Q21, Q26 | Readers need the signers' time and heads, and `/v1/status` gives them | Withdrawn (1), with the mechanism |
| K20 | A payment and a final status need no signer | Merged into U5, by which nothing needs one |
| K22 | A URL may be a load balancer that mixes branches | Withdrawn (2). Such a URL is one faulty node, under U6 |
| K9, Q10 | A forgery is never called minted, and `voided` says who was paid | Kept as U7 |
| K24, Q22, Q23, Q27, Q29, Q30 | Where the ledgers do not show what became of a debt, nobody guesses | Merged into U2, and their events into U8. The API gives the stage `unknown` in place of a 503 |
| Q28 | Behind a delivery that it has not seen sent, a replica asks every signer | Replaced by U7, which needs no signer and gives no 503 |
| K10, K17 | Smart accounts can pay, and a client's fees are bounded | Merged into U1 and U10 |
| K12, K26, K30 | A client gets past its own stuck transaction, and never touches another's | Merged into U10. On a shared key that is withdrawn (3) |
| K14, Q9, Q14, Q25 | The web app, and the SDK's waits | Merged into U11, U4 and U9 |
| Q3 | A replica says when it is behind | Kept as U4. That it notices a late block sooner than `max_head_age` is withdrawn (1) |
| Q5, Q6, Q13, Q24 | Events and webhooks | Kept as U8 |
| Q7, Q12, Q17 | Health and expected times | Merged into O8. Telling a halted ledger from a replica that is cut off is withdrawn (1) |
| Q11, Q15, Q20 | Look-ups are fast, bad requests are refused, and no client shuts others out | Merged into U5. The figures are in [the API's manual](../docs/api.md). Q20's lists and events are in U2 and U8 |
| Q18 | A replica's crash loses nothing | Merged into O7 |
| K11, R1, R2, R3 | The binary links none of the lab, and the tests and figures can be repeated | Rules of the repository, which CI checks. They are no promises of the bridge |

Why the withdrawn claims cannot be kept:

1. **No reader can know that a block is the newest.** Delay every message and every clock by the same time, and the reader gets the same bytes, so it gives the same
   answer, which is now old. Signers' clocks and heads are more messages, and only move the limit. For the same reason, a halted ledger and a reader that is cut off look alike.
2. **No reader can know that a transaction does not exist.** A null receipt names no block, and no state lists hashes, so a node that lags gives the same bytes as one
   that is current. A load balancer can choose such a node for exactly that request.
3. **Two programs cannot share a key's nonces safely.** If the node hides its mempool, the transaction that replaces one's own stuck payment also replaces the other program's.

## Limits

| Old rows | What they allowed | Now |
| --- | --- | --- |
| X1, X2, X4 | Deep reorgs, debts, and an honest admin | Stand, as the assumptions of P1 to P4 |
| X5, X6, X7 | P5 needs current signers, a coordinator and room, and a reorg makes its deliveries late | Stand, as the conditions of P5 |
| X3, X9, X13, X14, X19, X21, X23, X24, X25, X32 | `voided`, expiry, a signer's empty disk, what the monitor and `deploy` cannot see, a 410, `pending` on one node's word | Stand, in the manuals |
| X10, X20 | A node that lags by less than `max_head_age` passes for current | Stand again (1). The answer names its blocks, so it is old and not false |
| X8, X11, X12, X15, X16, X17, X22 | Exceptions that had been removed | Stay removed |
| X18 | Lists show a transaction that returned and reverted as `reorged` | Stands again, while `node_rate` has no room. The API's `reorged` now claims only that the transaction has sent no transfer |
| X26, X27, X28, X30 | No answer without signers, on a quiet ledger, or behind an unseen delivery | Gone with their mechanisms. The judge no longer excuses them |
| X29, X31 | After a wrong repair, some debts may never have a stage | Stand: the ledger does not record which debt was struck |

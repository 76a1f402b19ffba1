# A review of the API, its index and the shared decoders

Someone who did not write [the index by ranges](index-by-ranges.md) read it against the contracts. Each bug below has a test that failed on the real contracts.

| Found | Fix |
| --- | --- |
| A debt was `final` one block after the payment that made it `voided`, or the restoration that made it `owed`. Only the strike or the delivery was counted. The client had the same fault | Every payment, strike and restoration of a debt needs its lane's confirmations |
| A node could give a payout a `Skipped` log, with every total right. The index stored it, and panicked on reading that transfer | The decoder refuses an outcome that the entry's kind cannot have |
| A repair replaces a lane's value, so a false mark of a void entry before it was believed. Damaging each word of each log found this | The value is compared with the one that `Repaired` logs |
| A debt of version 1 was shown as all owed, though part of its creditor's sum was paid | It has no `debt` until the sum is paid, in the client too |

The manual's way to rebuild an index would also have deleted version 1's tables. It now says to keep them.

No total covers a debt's creditor or position, a refund's number, a burn's owner or a reference. Those rest on the nodes' majority.

## Replaced tests

- **Debts:** as strict. The Escrow's `fateOf` is a better judge than a replay was. They did not check `final` in a look-up, which now has a test.
- **api-111:** rightly changed. The burn's own range was struck, so `released` would contradict the ledger. The test still checks the recipient's exact balance.
- **"No event calls a true payout voided"** no longer holds, since the Escrow says which range was struck. The manual warns against making up for one.
- **coordinator-19, -54 and -62:** stricter than the expected failures, which allowed any wait or tip.
- **outside-12:** the tripling tip had no bound on its wait. It must now be at most one block late, and its three last blocks are played as before.

Status: fixed
Test: go test ./internal/services/gateway/treasury -run 'ThoughNoGatewaySawThat|LikeALostOrphan|CastsNoDoubt'

# A payment was paid again if a too-deep reorg dropped it and the database was lost before its note

**Found by** reading the fix of [porter-4](porter-4.md).

**Cause.** The reorg erased the only public record of the key. The repair names the sender, the recipient and the amount, and of a burn not even the sender.

**Fix.** The recovery reads the repairs' orphans, as in [purse-6b](purse-6b.md), and keeps those with which no stored payment has ended. An unknown key that is like one gets the 409 of a doubtful key,
and a queued payment ends as `void_unknown`. `gateway recover --new-since` ends the doubt. While a repair is due, the recovery stops.

**What stays a question.** The lost payment and a new one with the same direction, recipient and amount look alike on both ledgers, so only the company can tell them apart.

**Test.** They fail without the fix, except the one that shows that a stored orphan refuses nothing. With real processes, a request for 700 that was sent again got 409, and a new one was paid after `--new-since`.

**Cost.** A table, and one more query for each commit of new payments while it has rows. New payments that are like a lost orphan are refused until a second recovery, even if the orphan has a note, or was somebody else's burn.
A recovery reads both ledgers twice more, and needs the logs of the repairs since the database's oldest payment, or `--new-since`.

**Since then.** Such a queued payment is now not voided, but [in doubt](../payments-in-doubt.md) until an operator settles it.

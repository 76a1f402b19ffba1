Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestReadingADebtCostsNoMoreAfterOthersAreCorrected$'

# After a restoration, the events of a creditor with many struck payouts hold up every stream

**How it showed.** In a second reading of [api-88](api-88.md), whose fix caused it. A creditor has 2,000 parked burns and 1,000 struck payouts, true or forged, and a repair restores one.
One read of 250 events was cut off after 10 s, on both databases. Before that fix it took under 0.1 s. By reading, a stream's read has no time limit, and two such reads take every turn.

**Cause.** `mayBeRestoredAmiss` examines all of the creditor's struck payouts for each payout that is described. Events do not use its answer ([api-102](api-102.md)).

**Fix.** Events no longer ask it, and so are read as they were before. Those reads take 0.02 to 0.15 s. Look-ups still paid, which was [api-104](api-104.md).

**Test.** It counts the allocations of a read before and after a restoration. Without the fix they grew 15 times.

**Cost.** None. The fix of api-102 has since taken this one out, as that of api-104 is enough.

**Tried against it.** A second reading found nothing wrong. Streams and webhooks both read through `Changes`, and only `readPage` uses the doubt, so no event's content depends on the flag.
A look-up after `Changes` in the same snapshot still has its doubt. `TestASnapshotKeepsEachCreditorsDoubtApartFromOthersAndFromEvents` shows that, and fails if the flag stays set.
Since the fix of api-104, either fix alone passes this bug's test. With both taken out it fails, at 15 times. The flag still saves one pass over the struck payouts in each read.
An event for a struck payout still calls `mayBeMadeGood` once for nothing, as it did before api-88. That was not timed.

**Since the permanent contracts.** A look-up reads only its own payout's settlements ([the index on those contracts](../index-by-ranges.md)).

Status: fixed
Test: go test ./internal/services/api/index -count 1 -run TestAMinuteWithDeliveriesThatTheHistorySkipsIsUnwatched && go test -C lab ./e2e -run TestInABrowser

# Deliveries that the API could not time were left out without a word

**Found by** an independent test of [abacus-3b](abacus-3b.md)'s fix, on the real programs.

**How it showed.** A replica was down for 90 s, in which a deposit was delivered. `/v1/latency` then listed that minute neither with figures nor as `unwatched`.
By reading, a wait that began before the replica's history was missing from its minute's count and p99, though such waits are the longest.
And where every minute was `unwatched`, the status page said "No deliveries in the last hour".

**Cause.** A catch-up keeps no summary of most blocks, and only consecutive summaries were looked at. The page did not read the new list.

**Fix.** A minute has figures only if every entry that the inbox consumed in it was timed. If entries were consumed between two summaries that are apart, every minute between them is `unwatched`.
The page says that recent deliveries could not be timed.

**Test.** The first fails without the fix. The browser's scene waits for the new words, and was not run without them.

**Cost.** A new replica of an old bridge lists the hour before its start as `unwatched`, whether or not that hour had deliveries.

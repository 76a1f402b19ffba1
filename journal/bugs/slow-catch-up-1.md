Status: fixed
Test: go test ./internal/services/api/index -run TestACatchUpSeldomAsksForMoreBlocksThanAProviderGives

# Behind a provider that gives five blocks of logs, the API barely gained on the ledger

**Found by** `TestTheRelease/through_a_bad_provider`, which failed on a crowded machine: the API was still catching up after three minutes. Played alone, it took 175 s of those 180.

**Cause.** After each page that it read, the index asked for more blocks, which the provider refused. Every refused page had also spent its share of the provider's 25 requests a second.
The index read about 2 blocks a second of a ledger that made one. A deployment now has more contracts and takes longer, so the backlog had grown until that no longer sufficed.

**Fix.** After a refusal the index keeps its span for 16 pages, and it grows the span only once its queries need no splitting. In the same test it then read 4 to 5 blocks a second. The new test took 1,935 requests for 400 blocks before, and takes 1,423.

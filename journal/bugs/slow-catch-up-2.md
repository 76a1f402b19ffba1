Status: fixed
Test: go test ./internal/chain/ethrpc ./internal/services/api/index -run 'TestARequestThatSpendsItsOnlyTurnOnAFailureIsRepeated|TestPassingFailuresDoNotKeepQueriesNarrow'

# Behind a rate limit, a few passing failures kept the API from catching up

**Found by** `TestTheRelease/through_a_bad_provider`, in one run of CI at 20aeeecf. After three minutes the API was still catching up, at about one block a second. Its log had seven pages that failed with a 502 or an internal error.

**Cause.** Two things fed each other.

- A page's requests compete for the provider's 25 a second. One that had spent six tries on the rate limit, and met a passing failure on its seventh, failed the whole page.
- Each failed page halved the blocks in a query, and [slow-catch-up-1](slow-catch-up-1.md) then kept that width for 16 pages. Narrower queries are more requests, so the next failure came sooner, and the width stayed at one.

**Fix.** A request that has met the rate limit starts its tries again after any passing failure, while others are being answered. The index keeps its width only after a real refusal.
With one query in 300 failing, 800 blocks took 5,701 queries before, and take 2,380. The end-to-end test is unchanged.

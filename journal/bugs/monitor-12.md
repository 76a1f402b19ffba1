Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestTheReviewDoesNotHoldUpTheSearchForAForgery$'

# The review of the past held up the search that proves a forgery

**How it showed.** Seed 2309 of the simulation ended "robbed and open". A monitor came back 1.2 s from nodes that allow five blocks in a query.
The Vault's cursor was false since a too-deep reorg, and only an old log could prove that. It had not paused after 72 s.

**Cause.** The search makes one round of queries in each step. Each step then waited for the review and for the replay of the backing, which take
several round trips more.

**Fix.** Both give way while such a search is under way and has not failed. They still have a turn every minute.

**Test.** A wiped monitor behind such nodes must pause within 100 s. It takes 96 s, and took 120 s without the fix. The seed is kept too.

**Cost.** While a search goes on, an early delivery or a small loss in the monitor's absence is found later.

**Tried against it.** A search that fails does not count, so logs that a thief has made unreadable cannot stop the review.
A second reading ran the test and read the fix, and found nothing.

Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'AllThatItMayAndNoMore/over_the_cap'

# In `submitBatch`, an order that is over the cap gets a good one refused

**Found by** a second independent test of the clients.

**How it showed.** A deposit of 30,000 got `would_expire` beside one of 200,000, and was sent at once without it.

**Cause.** All orders were added to the queue before any was judged, including those that were then refused.

**Fix.** They are judged from the smallest up, and only an admitted one stays in the queue. The opposite mistake was there too: each transaction's 20 orders were judged without the call's others, so 30 deposits of 10,000 were all sent past a cap with room for 28. They now count.

**Cost.** An order that a block has just taken counts twice until the call has seen that block. So near a cap, a call that is slow to begin some of its transactions may refuse an order that a retry sends.

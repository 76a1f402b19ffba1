Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'AllThatItMayAndNoMore/over_the_cap'

# In `submitBatch`, an order that is over the cap gets a good one refused

**Found by** a second independent test of the clients.

**How it showed.** A deposit of 30,000 got `would_expire` beside one of 200,000, and was sent at once without it.

**Cause.** All orders were added to the queue before any was judged, including those that were then refused.

**Fix.** They are judged from the smallest up, and only an admitted one stays in the queue.

**Cost.** None.

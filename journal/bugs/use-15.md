Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'AndAnExplorer/(^batch|refund_that)'

# In a wind-down the web app lists the face value as delivered, and names a deadline that has not passed

**Found by** a second independent test of the clients.

**How it showed.** A list said "$100.00 Delivered" where 75.13 had arrived. A refund's timeline said "Its deadline had passed" an hour before it.

**Cause.** The list ignored `paid_out`, and the timeline took every expiry for the deadline's.

**Fix.** A row shows "$75.13 of $100.00". An expiry before the deadline is put down to the wind-down.

**Cost.** None.

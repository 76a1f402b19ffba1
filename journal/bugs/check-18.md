Status: fixed
Test: make check-promises STORIES=slips

# The outside check expects the index to have transfers under a forgery's hash

**Found by** the outside check. Five look-ups of forged deliveries in `slips` got a 503 for `node_rate`.

**Cause.** The judge allows that 503 only for a hash that the index lacks, and counted every delivered entry as indexed. But forged entries are left out, as docs/api.md says.

**Fix.** An entry of the thief's that equals no order does not count. The recorded questions must still have spent the rate.

A second reader confirmed that the check is as strict.

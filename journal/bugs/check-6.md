Status: open
Test: make check-promises STORIES="blackout peak slips theft upheaval"

# Nine true answers of the outside check took 3.0 to 4.9 s

**Found by** the outside check at 530cbd75, at a load average of over 230. Seven were the `status` of a delivery of thousands of transfers.

**Why it is open.** It is not traced. Overload is suspected and not shown, and such a `status` also costs about a second of CPU for 3,000 transfers. It has no test that is expected to fail.

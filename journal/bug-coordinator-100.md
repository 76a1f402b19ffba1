Status: open
Test: go test -C lab ./sim -count 1 -run '^TestALargeReleaseGoesThroughAtTheMaxFeeFromAfar$'

# At the max fee, a large release is late if coordinators are far or restart

**How it shows.** This is what is left of [coordinator-99](bug-coordinator-99.md). Under the least burst cap, with the base fee at 85% of `max_fee_gwei`, a burn of 250,000 waits 42 s if the coordinators are 500 ms from their nodes.
Other histories gave 73 s from there, and 109 s with frequent restarts. No transfer is wrong.

**Cause.** Not traced. By reading, the release needs the whole bucket, and a batch that is sent before the coordinator has read the new head, or while it must simulate, comes first and cannot be replaced.

**Why it is open.** Nothing was tried beyond the fix of coordinator-99, which took the test's wait from 90 s to 42 s. Holding smaller releases back for the large one would delay them instead.

**Until then.** Keep `max_fee_gwei` well above the base fee, or the Vault's burst cap well above the largest transfer.

**Test.** That case, which is expected to fail.

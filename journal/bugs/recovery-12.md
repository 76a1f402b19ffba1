Status: fixed
Test: go test -C lab -tags anvil ./e2e/anvil -count 1 -run '^TestDeploy(LeavesNoFileWithTheWrongBlocks|RefusesWhatCannotWork)$'

# `deploy` could leave a bridge that takes money and cannot deliver

**How it showed.** It deployed on blocks of 10,000,000 gas, where one checkpoint of 400 releases takes 11,211,741. And it kept a rehearsal's
deployment file, with `deployed_at = 1000` for blocks 2 and 3, and said to hand that out.

**Cause.** The limit on a checkpoint was a constant. An existing file was compared with the plan in all but its blocks.

**Fix.** `deploy` measures what an entry costs. It halves the default size until it fits a transaction, and refuses a stated size that does
not; `doctor` repeats the probe. It refuses a file whose `deployed_at` is not the block of the creation, before it sends anything and
again at the end.

**Test.** The first test failed without the check of the file. The second has blocks of 10,000,000 and 12,000,000 gas. That half was already
right before this change, and its original form failed at 7c56a28.

**Cost.** None.

**Tried against it.** A block before the creation and one beyond the head, each before and after the contracts exist. Running again with the
right file still succeeds. The admin could set the same size later: see [recovery-15](recovery-15.md).
A second reading ran both tests, and read the probes and the check of the file. It found nothing.

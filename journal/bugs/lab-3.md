Status: fixed
Test: make build && bin/trestle-lab chaos --runs 0 lab/scenarios/regressions/chaos-92025.toml

# A flood never started while the first validator was frozen

**How it showed.** Of the chaos seeds 92000 to 92039, 92025 failed with `fault_failed` and `load_not_offered`. The bridge kept its promises.

**Cause.** The flood gave itself 2 s to read the head and then the bridge's status. With the first validator frozen, each read waits 1 s for
it, so every attempt ran out just as the second validator was asked.

**Fix.** An attempt has a minute, as the flood's other steps do.

**Test.** The scenario, unchanged. Without the fix, every attempt failed until the run ended.

**Cost.** None.

**Tried against it.** The lab's other uses of that limit ask control ports, and do not wait for one node after another.
A second reading only read the change, and found [lab-4](lab-4.md) beside it.

Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestNoCommandPassesOverADoubtInSilence$'

# A transfer in doubt could be carried out twice without `--force`, and without a word

**How it showed.** In a second reading of [recovery-30](recovery-30.md). After a call with a false basis, `trestle admin resume` found the bridge sound, and
would have let the deposit in doubt be minted again. `repair --check` told a guardian only that a forced plan was exact. And of 1,003 doubts in a lane, the audit listed
1,000 and the refusal called that all of them.

**Cause.** Only the planning of a repair looked at the doubts.

**Fix.** `resume` refuses while there is a doubt. `repair --check` refuses too, unless it is given `--force`. The last doubt that a lane lists says how many more there are.

**Test.** One case for each. All three failed before.

**Cost.** Under a doubt, a resume needs a repair first, or `--force`.

**Tried against it.** The other tests of internal/tools/admin, none of which is refused.
In `TestARobbedAndRepairedBridgeIsResumedAndMoved`, a thief repeats its forgeries as true transfers after each of two repairs, and no command refuses.

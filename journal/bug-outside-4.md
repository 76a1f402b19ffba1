Status: open
Test: go test ./internal/signer -count 1 -run '^TestASignerThatWasFrozenDoesNotSayThatItHasCaughtUp$'

# A signer that was frozen says `signing` before it has caught up

**How it showed.** By reading. A signer that is frozen between two steps, for however long, serves its old height with the state `signing`
from the moment that it runs again until its next step ends. What it signs is not affected.

**Cause.** The feed measures how long a step has run, and how long a block that it has heard of has waited. A frozen process has heard of none.

**Why it is open.** No fix has been tried. The feed could abstain whenever its last step began over 10 s ago, since one is due every half second.

**Test.** It is expected to fail: ten minutes pass with no step, and the feed says `signing` 600 blocks behind its node. The outside check
now looks for this too, but its stories freeze a signer for only 10 s.

**Tried against it.** Nothing more.

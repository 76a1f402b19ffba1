Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestASignerThatWasFrozenDoesNotSayThatItHasCaughtUp$'

# A signer that was frozen says `signing` before it has caught up

**How it showed.** By reading. A signer that is frozen between two steps, for however long, serves its old height with the state `signing`
from the moment that it runs again until its next step ends. What it signs is not affected.

**Cause.** The feed measures how long a step has run, and how long a block that it has heard of has waited. A frozen process has heard of none.

**Fix.** A running signer's feed abstains once the step whose result it serves began over 10 s ago. It still serves what was signed.

**Test.** Ten minutes pass with no step. It ran as an expected failure until the fix. The outside check looks for this too, but its stories freeze a signer for only 10 s.

**Cost.** A signer whose steps take over 5 s each shows `abstaining` for part of the time.

**Tried against it.** A second reading reran the test under `-race` and read the fix. By reading, a freeze of under 10 s is not noticed, and
the first step after a longer one may still use the head that it had in memory, if that is not yet too old.

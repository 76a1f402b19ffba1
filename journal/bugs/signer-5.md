Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestOnlyASignerThatIsSigningCountsAsUp$'

# QuorumAtRisk never fired for signers that abstained or had halted

**How it showed.** Two signers lost their nodes. Their feeds said `abstaining`, and no alert said that two of five were out.

**Cause.** The coordinator counted any valid page as `accepted`, and the rules fire only when no reply is.

**Fix.** A page whose state is not `signing` counts as `out`. Its signatures are still used. A signer that hangs now abstains
(signer-7), so it counts too.

**Test.** Without the fix both states counted as `accepted`. `ops/prometheus/alerts_test.yml` has a case in which both alerts fire
on such replies.

**Cost.** A new value of the label `result`.

**Tried against it.** A signer that says `signing` still counts as up.
A second reading ran the test, and found a signer that was out and said `signing` ([signer-12](signer-12.md)).

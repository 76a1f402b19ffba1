Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestATrueDebtFromBeforeEarlierRepairsIsRestored$'

# The audit said Sound after a wrong repair had voided an old true debt

**How it showed.** A payout was parked, and stayed owed through three repairs. A wrong repair then voided it. The audit found the bridge sound, and no
plan restored the debt. A second reading found it.

**Cause.** The voided sum was put down to that payout, which is right. But the payout was older than the incidents that the default audit matches, so
its burn never became due again.

**Fix.** In that case every incident is matched, as with `--full`.

**Test.** It failed before the change, with the wrong verdict and nothing paid.

**Cost.** Such an audit reads every past incident.

**Tried against it.** Three more repairs after the right one, which pay nothing twice.
A further reading read the change and ran its test. The audit starts over at most once.

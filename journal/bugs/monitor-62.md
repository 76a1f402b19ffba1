Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestResumesThatWereSignedBeforeAFinalLossDoNotAcceptIt$'

# Two resumes that were signed before a loss left the bridge running short

**How it showed.** Both ledgers are paused, and a multisig prepares both resumes. One ledger has a loss of 100,000, which becomes final. Its resume is sent, and then the other's. The monitor paused neither.

**Cause.** A resume accepted any loss on its own ledger that was final, and closed the findings there. None was left for the other resume to answer ([monitor-34](monitor-34.md)).

**Fix.** The Vault's resume accepts no greater shortfall than it names. A greater one is reported again after it.

**Test.** It failed with either half of the fix taken out.

**Cost.** The admin has to print a new resume after such a loss. A resume that is made by hand, and names no damage, accepts it as before.

**Tried against it.** See monitor-34.

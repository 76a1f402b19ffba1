Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAnEarlierPauseThatANodeGoesBackToAnswersNoTheft$'

# A node that went back to an earlier pause let a stale resume answer a theft

**How it showed.** Both ledgers are paused, and one is resumed. A multisig prepares the other's resume, which names that old pause. The first ledger then has a loss, and is paused.
Its node goes back for one step to a block of the old pause. The multisig sends its resume, and the monitor left that ledger running.

**Cause.** The fix of [monitor-16](monitor-16.md) remembers each pause that it sees after a finding, in case a reorg moves it. It also remembered the old one, which the resume names.
A forgery was not affected, since it is found again when the node returns, which clears that list.

**Fix.** A pause is not remembered from a state that lacks the ledger's last known resume.

**Test.** It failed on both ledgers without the fix.

**Cost.** None known. By reading, a resume that lands while the node still shows the named pause holds until the node returns.

**Tried against it.** The monitor's tests, and 1,000 seeds of `TestRandomTheftsAndResumes`, whose nodes go back.

A second reading saw the test fail without the fix, and found nothing against it. The list of pauses had another fault ([monitor-61](monitor-61.md)).

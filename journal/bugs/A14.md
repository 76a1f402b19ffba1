Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestThereAndBack)$' && go test ./cmd/trestle ./internal/services/signer -count 1 -run '^(TestAWrongPINHasItsOwnExitCodeInEveryCommand|TestTheOperatorIsToldWhyTheEpochIsUnknown|TestASignerThatFallsBehindSaysSo)$'

# Usage errors exited "run it again", and a signer misreported its trouble

**How it showed.** A mistake in the command line exited 1. A wrong PIN made `deposit` and `burn` exit 2, and not 4 (clients-11d). With
its URLs swapped, a signer's `/readyz` gave the wrong cause, and one that fell ever further behind said `signing`.

**Cause.** Cobra's errors have no type. A refusal was tested for before the PIN. The signer dropped its node's error, and did not
measure its lag.

**Fix.** Usage errors exit 64, as does a keystore that `balance` or `relay` cannot open. A wrong PIN comes before any other code. The
signer reports its node's error and its lag.

**Test.** `TestThereAndBack` has eleven wrong command lines. The test of the PIN fails with its fix undone. The other cases were seen
at 7c56a28, and their tests came with their fixes.

**Cost.** Scripts see 64 where they saw 1.

**Tried against it.** A misspelt subcommand of a group, and empty flags ([clients-4](clients-4.md)). A second reading added the
missing test of a keystore that will not open (`TestAKeystoreThatWillNotOpenIsAMistakeInTheFile`), which passed.
A second reading of the signer's half ran its tests, and found one more misreport ([signer-12](signer-12.md)).

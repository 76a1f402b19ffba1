Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheWebAppFindsTheRightTransfer$/^old_balance$'

# The form went on showing a balance that it could no longer read

**How it showed.** When the wallet's node stopped answering, "You have $..." stayed as it was, with no notice. A node that falls behind gives the form the same error.

**Cause.** A poll keeps its last good answer beside its error, and the form looked only at the answer.

**Fix.** It says "Your balance is not known" until a read succeeds again.

**Test.** The wallet's requests fail for a while. Without the fix, that text never came.

**Cost.** None.

**Tried against it.** The quote and the list of open payments, on the same form, already show their errors.
A second reading ran the test again, and read the fix.

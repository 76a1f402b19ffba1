Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheWebAppFindsTheRightTransfer$/^old_pause$'

# The web app said "Paused" of a bridge that it could no longer see

**How it showed.** A page that had seen a pause and then lost its server went on saying that the bridge was paused, with no sign of doubt. By reading, so did one
whose replica was behind. The manual promises "not known".

**Cause.** The banner and the status page looked for a pause before they looked at whether their answer was current.

**Fix.** The status page says "Not known". The banner stays red, and adds that the bridge may have resumed since.

**Test.** The status says paused, and then fails, or says that it is behind. Without the fix, "Not known" never came.

**Cost.** None.

**Tried against it.** The form stays off until a status says that the bridge is open, which is the safe side.
A second reading ran the test again, and read the fix.

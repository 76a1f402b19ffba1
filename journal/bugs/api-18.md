Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestARequestThatArrivesLateLeavesNoFalseEvent$'

# A request that arrived late left a false event for good

**How it showed.** A replica's request of an old branch reached the receiver after the other replica had listed those heights as
final. Its sender never ran again, so nothing voided it. A late list voided true events in the same way.

**Cause.** Each height was listed as final only once.

**Fix.** A sender lists each height again after ten minutes and `max_head_age`. A receiver refuses a request that is over five
minutes old, and a request is stamped before the index is read.

**Test.** It failed before the fix.

**Cost.** A few more requests every ten minutes. A false event that is not `final` can stand for up to 25 minutes.

**Tried against it.** `TestReceiversEndWithTheTrueEventsWhateverLagsOrIsLate` played 300 random histories (`-seeds 300`). A second
reading read the second listing, ran that test, and found nothing.

Status: open
Test: go test -C lab -tags known ./known -run TestAQuietPartnerHasMissedNoEvent

# A quiet partner is told that it has missed events

**Found by** an independent tester of 0.4.0.

**How it shows.** A partner with no event for longer than the `retention` gets 410 `events_pruned`, though it has read them all.

**Cause.** `shownEvents` compares `after` with the last pruned event of any account.

**The fix to try,** which has not been attempted yet. Record each account's last pruned event.

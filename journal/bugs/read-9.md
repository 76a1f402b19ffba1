Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestABackdatedReleaseIsNoTheft)$'

# After a stall and a catch-up, the reserves' history showed a theft

**Found by** an independent test of the API and its readers.

**How it showed.** Four points had a value in `unmatched` on a bridge that the audit found sound.

**Cause.** That of [read-2](read-2.md): the 90 s were counted from the delivery's backdated stamp.

**Fix.** They count from when the replica indexed the delivery. Points whose two blocks do not fit are left out, as for any lag.

**Test.** It fails without the fix. The original case, on the real programs, failed before the fix and passes with it.

**Cost.** A replica that has just indexed a theft says `behind` for 90 s, even if the theft is older.

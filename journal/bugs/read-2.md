Status: fixed
Test: go test ./internal/engine/following ./internal/services/api -count 1 -run '^(TestABackdatedReleaseIsAnnouncedOnceItsBurnIsIndexed|TestABackdatedDeliveryIsNotCutShort)$'

# After a stall and a catch-up, streams and webhooks lost a release's `delivered` and `final`

**Found by** an independent test of the API and its readers.

**How it showed.** Ashgrove stalled for 100 s and then made the missed blocks, while the replica's Brindle node was 15 s late. The receiver got only `sent`.

**Cause.** A delivery without a source entry was passed over as forged once the source was stamped 90 s after the delivery. A catch-up backdates a delivery by the whole stall.

**Fix.** Each block's summary records when the replica indexed it. A delivery counts as forged only once its source has a block from 90 s after that (`index/lag.go`).
The field is optional JSON, so schema 17 stands. A block that lacks it takes the time of the next that has one.
Indexes that 530cbd75 wrote, on SQLite and PostgreSQL, gave the same lists afterwards, and a webhook went on with no gap or repeat.

**The same mistake elsewhere.** Statements ([read-1](read-1.md)) and reserves ([read-9](read-9.md)) had it. So had the Go client, which gave a backdated delivery's short list as whole. It now cannot tell,
unless both ends are paused or a repair has followed. By reading, the audit and the monitor already count from their own sighting, and the gateway compares no stamps of two ledgers to judge a transfer.
The client's search for a delivery of version 1 starts 30 minutes before the transfer. Beyond that it returns an error, and no stage.

**Test.** One for the API and one for the client. Both fail without the fix. The original case, on the real programs, failed before the fix and passes with it.

**Cost.** A rebuilt index holds its events for 90 s, once, if the bridge has ever had a forgery. A replica whose clock is over 90 s slow could be misled as before, but it indexes no block that is 30 s ahead of that clock.

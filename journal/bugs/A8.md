Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestHealth|TestNothingIsPromisedWhileTransfersAreStuck)$'

# Status, quotes and expected times said that all was well while nothing moved

**How it showed.** With both coordinators dead for 150 s, the status page was green, the quote said 5 s, and `expected_at` slid
forward.

**Cause.** Nothing measured how long a final transfer had waited.

**Fix.** `/v1/status` has `health`, which is `stalled` after 60 s with no cap to explain it. Quotes, `expected_at` and the web app
use the same verdict. [api-health.md](../api-health.md) has the design.

**Test.** They fail when the wait is not counted.

**Cost.** Two small queries for each lane, four times a second.

**Tried against it.** A half-spent burst bucket explained any wait, even if other lanes had spent it. Now the lane must also have
moved, or lacked the room, in the last minute. That case of `TestHealth` fails without it. A second reading added the test of
[outside-3](outside-3.md), and otherwise only read the code.

**The web app.** It is green only for `health: ok` from a current replica, shows a stall on every page, and gives no expected time for a
quote that is stalled, paused or out of date. `TestInABrowser` covers the status page, the banner and the stalled quote.
In a second reading, that test failed once the form ignored a quote's health.

Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheWebAppPaysOnce$'

# The web app lost an order's reference, and paid twice

**How it showed.** A second tab erased the first tab's unconfirmed order, so 7 and 3 cost 17. A tab that was closed at the first
confirmation left no reference after a reorg, so 1,200 cost 2,400. A draft was sent again from another account, so 7 cost 14.

**Cause.** There was one draft for each direction. It named no sender, and was dropped at the first block.

**Fix.** `web/src/send/drafts.ts` stores each attempt under a key of its own, with its sender and bridge, so no tab overwrites
another's. A payment stays open until a current replica shows its own transfer final, or the visitor forgets it. The form lists
the open ones, refuses a kept reference from another account or bridge, and asks before it sends an equal payment under a new
reference.

**Test.** One subtest for each case, in Chromium. Without the fix they spent 24 for 10 (with a third tab), 14 for 7, and 1,200
again under a new reference.

**Cost.** A second equal payment takes one more click while the first is open. A reference that one account has used in a browser
is refused there for other accounts.

**Tried against it.** A tab that was open before the first payment failed, a form filled in anew after the reorg, and the dropped
call's return. Another browser, or cleared site data, has no record: there only the reference protects.
A second reading ran the tests, and read the orders in which two tabs can save, drop and close attempts, without finding a second
payment. It found three false messages that could prompt one: [sdk-5](sdk-5.md), [web-1](web-1.md) and 
[web-2](web-2.md).

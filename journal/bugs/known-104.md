Status: open
Test: go test ./internal/chain/bridge -count 1 -run '^TestAFilledDepositIsNotRefundedToItsSender$'

# A filled deposit that expires is refunded to its sender

**Found by** the review of 0.4.0. An independent tester then showed that a sender can bring it about. The filler now refuses [that case](dash-1.md).

**How it shows.** A filler pays the recipient. The deposit then waits past its deadline behind a pause, a stall or a spent daily cap, or the Minter refuses the filler.
The sender gets the whole amount back, the recipient keeps the fill, and the filler loses it, up to its `max_at_risk`.

**Cause.** `Mints._refund` always addresses the depositor.

**The fix is built, and not in service.** The Minter addresses that refund to the filler. [next-ends](../next-ends.md#1-a-filled-deposit-is-refunded-to-its-filler) has the design and the tests.
Every program that follows a refund must learn that first. A bridge keeps the bug until it has moved.

Status: open
Test: make sdk && go test -C lab ./e2e -run TestTheSDKBelievesNoLoneServerAndCancelsNoStrangersTransaction

# The SDK believes one API server about a transfer's end

**Found by** the review of 0.4.0, and reproduced by the test. A server that calls an unconfirmed deposit `minted` and `final` ends `pay`, although the client has the destination's nodes. The same server serves the web app by default.

**No fix has been built.** This design is on paper. The source's `Queued` log gives the entry's lane and number. The receipt of the delivery that the API names has a `Delivered` log, whose masks say whether that entry was credited.
That covers `minted`, `released` and `refunded`. A fill and an onward transfer's second leg each need a check of their own, and a retry whose receipts the nodes have dropped would need the answer "cannot tell".

**Until then,** use an API that you run, or confirm with `trestle status`, which asks the ledgers.

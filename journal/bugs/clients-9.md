Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestAnOrderIsRefusedOnlyIfItCanNoLongerBePaid)$' && go test ./cmd/trestle -count 1 -run '^(TestARunThatHasSentSaysNeitherRefusedNorDone)$'

# "Nothing was sent" after sending

**How it showed.** Two orders raced under one reference. The loser had broadcast its order, and was refused. After a reorg dropped the
winner, the loser's calldata was paid. With `--wait`, the command could print "sent in transaction" and then exit 2.

**Cause.** The refusal ignored what the call had sent, and took any block for final. The command's second call did not know of its
first.

**Fix.** A call that has sent returns `ErrUnconfirmed`. One that has not waits until the other payment is final before it refuses, and
sends its own order if a reorg drops that payment. The command rewords a refusal that comes after it has sent.

**Test.** The first test failed on the code before the fix, in both halves. The second fails with the rewording undone.

**The SDK and the web app.** A reference that has paid something else is refused only once that payment is final, so the call waits
that long; a call that has sent the order ends with an `UnconfirmedError`. Without the fix,
`TestTheSDKRefusesAnOrderOnlyIfItCannotBePaid` got a `RefusedError`.
A second reading added `TestTheSDKCopesWithNodesAndWallets/finality_tag`, which fails if the SDK ignores a finality tag.

**Cost.** The refusal of a reused reference takes until its payment is final.

**Tried against it.** A retry of the loser before the winner is final. By reading, a payment that was refused after its approval was sent,
and `relay` after it had delivered one leg, also said that nothing was sent, and no longer do. A second reading ran both of those cases on
a network, and they held (`TestACallThatSentAnApprovalOrADeliveryDoesNotSayThatItSentNothing`).

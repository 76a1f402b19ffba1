Status: withdrawn
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKAnswersAsOfABlock$/^late_tag$'

# Behind a load balancer, the SDK can refuse a deposit for a finality tag that has caught up

**How it showed.** It breaks K7, and is what the fix of [sdk-58](sdk-58.md) leaves. One node behind a URL gives the heads. Another, whose tag is hours old, is asked for the tag both before and after the new block.
The SDK throws a `RefusedError`: finality is "behind". Nothing is sent, so no money is at risk.

**Cause.** `admitUnderTag` asks for the tag by name. No call asks for it as of a given block.

**Fix.** The tag is still read again after a new block. If it is still too old, only a WebSocket, which keeps to one node, gives a `RefusedError`. Any other transport gives a `TrestleError` with the same reason and advice, which says
that it is not known whether that still holds. A batch was not used: viem's transports give no way to demand one, and a balancer may split it ([rpc-45](rpc-45.md)).

**Test.** That case, which fails without the fix. The node that lags is a fake. `tag caught up since` has a tag that stays behind, through both kinds of transport.

**Cost.** Over HTTP or through a wallet, a deposit under a tag that really is hours behind ends with that error and not with a refusal. Nothing is sent either way, but the web app keeps the attempt as an open payment.

**Tried against it.** The end-to-end tests of the SDK. By reading, a gateway that spreads one WebSocket over several nodes can still cause the refusal, as in rpc-45.
A second reading found nothing more. The web app keeps an open payment after every other "not known" too, and that can only cost a question before an equal payment.

**Since then.** A URL that mixes a current node with one that lags counts as one faulty node ([sdk-55](sdk-55.md)), so a late tag is a plain refusal through every transport. It sends nothing, and names its block.

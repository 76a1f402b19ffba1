Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKJudgesARecipientAtTheNewBlock$'

# Behind a load balancer, the SDK could refuse a recipient on the word of a node that lags

**How it showed.** It breaks K7. In a second reading of [sdk-36](sdk-36.md) and [sdk-37](sdk-37.md), whose fixes leave it. One node behind a URL gives the heads. Another, which lacks the unblocking of a recipient, is asked whether it is blocked.
`send` waits for a new block, tries again, and throws a `RefusedError`: the issuer "blocks" the recipient. Nothing is sent, so no money is at risk.
By reading, the same goes for a recipient that Brindle refused, for a contract's payment to itself, and for a finality tag that has caught up.

**Cause.** The refusal is taken to rest on the head that was read before it. But `admitRecipient` and `kindOf` read at `latest`, and `admitUnderTag` asks for the tag by name, so another node can answer from an older block.

**Fix.** `admitRecipient` and `admitOwnAddress` read at the head's hash, as the checks of a pause, a balance and the caps do. A tag cannot be read so, which is [sdk-59](sdk-59.md).

**Test.** The first case, and the contract's. The node that lags is a fake, which answers only a call that names no block. No test has a recipient that Brindle refused.

**Cost.** A node that lacks the head fails these reads, as it does the others.

**Tried against it.** The end-to-end tests of the SDK and the web app. In a second reading, both scenes failed with the fix taken out.
Reading the source's code at the head moves a gap that lets a new contract pay its own address: one case that was refused is now sent ([clients-80](clients-80.md)). No real wallet was tried.

# The SDK, the web app and the demo's wallet

**The problem.** The demo needs a funded account in a browser with no extension, and `trestle` must hold no key.

| Option | Against it |
| --- | --- |
| The API signs, or hands out a test key | it holds a key, and has a switch that production must not flip |
| The link carries a key, and the app signs | every real deployment would take a stranger's key from a link; the nodes would need CORS; and the test would miss the path that real wallets take |
| A proxy of the lab's adds an EIP-6963 provider to the page, and signs | the demo's address is not the API's own |

Only the third was built. The app cannot tell it from an extension, and the browser test steps in at the wallet's requests:
to decline one, to lose a reply, or to hold a deposit while the admin refuses its recipient. So refunds and pauses are
tested without a race. It has no prompts, though, so how a real extension looks and errs is untested.

**Who is believed.** The Go client follows a transfer through nodes and feeds. A browser wallet sees one ledger at a time,
so the SDK follows through the API instead. It never lets the API decide to send: `pay` resends when the source has no
successful receipt, and then only if the reference's flag is unset. An API that lies can misreport an end, and cannot
make the SDK send. The rest is [as in Go](paying-once.md).

**Polling, not streams.** The API can stream one transaction, but `wait` and the timeline poll. One path then serves IDs,
hashes, paged batches and failover between replicas. It costs the page a request a second, of the 200 that an address may send.

**Size.** The script is 260 KB, or 88 KB as served, and most of it is viem and what that imports. The three contracts' whole ABIs are 58 KB; the
SDK generates only what a sender calls, which is 6 KB, and a change to the rest does not make the committed bundle stale.
The plots are SVG written here, since two line charts and some bars did not need a library.

**Can the payout test fail?** Two bugs were planted in the built SDK.

| Planted | Result |
| --- | --- |
| after a reorg, resend under a new reference | failed on the tokens' events: all ten amounts moved twice, at both ends |
| hash the reference differently in each process | failed, but only by timing out |

**What was wrong at first.** The screenshots showed a step titled "Confirmed" at five of eight blocks, and axe found a page
with no heading while its server was away. The banner said that a pause stops all new transfers, but an unpaused Vault
still takes deposits while Brindle is paused; it is the app that declines to send them.

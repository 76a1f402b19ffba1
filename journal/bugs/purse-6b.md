Status: fixed
Test: go test ./internal/tools/payroll -run 'WithoutAnyRecord|LikeALostOne|RepairsLogs'; go test ./internal/engine/sending -run LikeALost; go test -C lab ./e2e/sdk -run RepairedReorg

# After a deep reorg, a payment without any record was paid again

**Found by** a review of the fix of [purse-6](purse-6.md). A reorg removed a deposit after its mint, the bridge was repaired, and the file was run without its results. `deposit --ref`, `burn --ref`, the Go client, the SDK and the web app keep no record at all.

**Cause.** An unused reference was taken for a new payment. The source has forgotten the reference, and the destination never had it.

**Fix.** The destination has each delivery, and a repair's log says which it rewound. An order that is like one of those is refused, unless its sender says that it is newer than that repair. The rule is in `client/lost.go` and `sdk/src/paying/lost.ts`, on the path that every way of signing an order takes. A payroll asks it for any sender and both directions.

**What stays a question.** The lost payment and a new one with the same recipient and amount look alike on both ledgers, so only the sender can tell them apart. So does a forgery, and the outside check's story `relapse` now says that its equal burn is new.

**Test.** They fail without the fix. `TestARunEndsIfARepairedReorgRemovedWhatItsGatewayPaid` now gives that word, wrongly, since the file would be refused before the gateway is asked.

**Cost.** A payment on a bridge that has never been repaired makes no more requests. After a repair it makes one more, and up to two for each repair since its time. Each client also reads those incidents' deliveries once, which the caps bound. Orders without a time are refused for good if they are like a lost transfer, or if the nodes lack the repair's logs. An SDK client without the destination's transport refuses all of them, so the web app asks about a typed reference. The SDK also counts rewound transfers that came back.

Status: fixed
Test: go test ./internal/engine/sending -run 'TestEveryOtherRouteRefusesAReference|TestATextThatIsNotYetInABlock' && go test -C lab ./e2e -run TestTheCommandsSendFastAndOnward

# A retry that forgot its route paid twice

**Found by** the review of 0.4.0, and reproduced by an independent tester. A deposit of 100 with a number was made on Cedar, and its retry left out `--route`. The recipient had 200. So did one of a burn that was still pending.

**Cause.** Each route has its own references. Clients compared routes only for texts, and only in blocks.

**Fix.** [a-reference-has-one-route](../a-reference-has-one-route.md). The tester's script pays plain references on Cedar, which is now refused, so it was rerun with `cedar.invoices` and `cedar:invoice 7`.

**Cost.** References on further routes change their form, and a number in the default series or the window needs its route to be named.

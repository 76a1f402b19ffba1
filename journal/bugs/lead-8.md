Status: fixed
Test: go test -C lab ./sim/fillersim -run TestARefundedFillCountsAgainstItsSender

# A filler's loss to a refund stopped counting against its sender

**Found by** the review of 0.4.0, and reproduced by an independent tester.

**How it showed.** With `max_per_sender` at 1,000 and 900 lost to a refund, that sender's next 900 was filled.

**Cause.** The book kept such losses by block alone. The simulation's judge left them out too.

**Fix.** Both keep them by sender.

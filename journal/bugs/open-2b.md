Status: limit
Test: go test ./internal/services/gateway/dispatch -run TestAStoredInstantPaymentWithAText

# An instant payment with a text that 47ddc915 has put in a batch can still race with a deposit or a cancellation

**What it takes.** The gateway is upgraded while such a payment is `sending`, or is not upgraded. Before that batch is in a block of Brindle, another program with the treasury's key deposits or cancels the same text.

**Why it stays.** The batch may be signed and public, so no later release can recall it, and Ashgrove cannot know of it. It lasts for a block or two after the upgrade, or while Brindle is halted.

**Way out.** The changelog's step: upgrade the gateway first, and let its instant payments leave `sending` before another program uses the treasury's key.

Status: open
Test: go test ./internal/services/gateway/dispatch -run TestATextInAnOldInstantBatch

# An instant payment with a text that 47ddc915 has put in a batch can still be paid as a deposit too

**What it takes.** The gateway is upgraded while such a payment is `sending`, or is not upgraded. Before that batch is in a block of Brindle, another program with the treasury's key deposits or cancels the same text.
That lasts for a block or two after the upgrade, or while Brindle is halted or the gateway is stopped.

**Attempt.** Two designs were worked through, and not built. The upgraded gateway could shut such a batch out with a rival link. But the batch may be signed and public, and whichever Brindle takes first runs, so that only shortens the race.
The other program could cancel the text on Brindle before each deposit. That is safe, but makes every deposit with a text wait for Brindle and use up the text for burns, for ever, to cover the moment of one upgrade. [open-20](open-20.md) came from the like.

**Way out.** The changelog's step closes it: upgrade the gateway first, and let its instant payments leave `sending` before another program uses the treasury's key.

**Second reading.** The test shows the bug. The attempt is on paper, and its reasons are sound: nothing recalls a signed batch, and a gateway that is not upgraded is beyond any change. The way out closes it.

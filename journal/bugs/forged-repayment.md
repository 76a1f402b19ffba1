Status: fixed
Test: go test -C lab ./sim/fillersim -run TestAFillThatAForgeryUsesUp

# Three stolen keys could take more from a filler than its limit

The Minter checks an entry's header against its lot, and not its amount. So a forged entry of one unit clears a fill, by a mint or by a refund. The filler took any cleared fill for a repaid one, or counted a refund at the entry's own amount.
Its limit was then free again, in the other lanes at once, and in all after the repair.

**Fix.** The filler compares each entry that took one of its fills with the payment that it made. What it was not minted counts toward `max_at_risk` for the `loss_window`. Any difference stops the route, with the block in the reason, until the Minter has been repaired.
The bookmark keeps the blocks of the fill and of the forgery, so a restart finds both again. It makes no more requests than before.

**Not in the contracts.** They could check the amount only if every delivery carried each lot's payments, and three keys can mint unbacked tokens anyway.

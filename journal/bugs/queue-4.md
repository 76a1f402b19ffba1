Status: fixed
Test: go test ./internal/services/gateway/dispatch -run 'TestAnOrderThatIsPassedOverHoldsUpNoLaterNumber|TestAnOrderBeyondItsWindow|TestNoLaterOrderMakesOneExpire'

# An order that was passed over held up its sender's later ones for up to a day

**Found by** an independent review of the manuals. Number 65 waited as `earlier_orders` for number 1, whose sender had spent its money.

**Cause.** Every order in a batch kept its place in the window. One that was refused in the queue did not.

**Fix.** One rule for both: an order that the ledger refuses keeps no place. If the window passes it, it fails once a final block shows that. See also [window-1](window-1.md) and [window-2](window-2.md).

**What cannot be fixed.** Both follow from `Windows.standing`, which keeps an account's numbers in the slot of its balance.

- The ledger takes no number that is more than 64 above the highest used one, and only the sender's signature uses or cancels a number. After 64 unpaid orders in a row, the gateway holds no signature
  that it may send and that the ledger would take. The next order waits because of its own number, and its reason names the numbers that would do.
- Using a number ends those 64 or more below it. So no program can both keep an order that screening holds, and pay the sender's order that is 64 above. The gateway chooses the delay, since the other cannot be undone.
  A denial or a cancellation frees the place. Named series and texts have neither bound.

**Test.** The first fails without the fix, and the other two show those cases. `TestAnOrderThatIsPassedOverCostsNoMoreGasAndEnds` expected the wait, and now stops at number 64.

**Cost.** A customer who finds the money only after 64 later orders must sign that one again.

A second reader confirmed both proofs.

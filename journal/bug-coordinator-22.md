Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestAPartInFlightIsCountedFromARivalsDelivery$'

# After a rival's delivery, a coordinator sends a part that its earlier one makes needless

**How it shows.** At seed 81009534, a part for entry 13 was in flight when the other coordinator delivered that entry. The sender saw that, and sent a part for entry 14. Its first part consumed entry 14, and the second
reverted with `NothingDelivered`. That costs only gas. `trestle-lab sim --seed 81009534` fails for it.

**Cause.** The Vault counts a part from its cursor. The forecast counts it from where it was planned.

**Why it is open.** It was found late, and no fix was tried. The test shows the wrong forecast, and the seed shows the revert.

**Until then.** Parts are sent only if a checkpoint does not fit one transaction, or to open a block. Keep `max_tx_gas` at its default or above.

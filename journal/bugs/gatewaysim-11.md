Status: fixed
Test: go test -C lab ./sim/gatewaysim -run TestSample

# A pause of its last route failed an onward payment for good

**Found by** [the gateway's simulation](../gateway-simulation.md), in 3 of about 350 seeds, before any release carried onward payments. The route that the payment was to reach was paused for some seconds, and the payment ended as `failed`.

**Cause.** The check before sending gave a pause the same obstacle as a route that is retired or not connected.

**Fix.** A pause has an obstacle of its own. The payment stays queued as `onward_paused`, as it does for a pause of its own route. An order also keeps its place in its window.

**Test.** Seed 12 showed it at 969c0578, and passes with the fix. A later change can move it to other seeds.

Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestABackupPaysNoKeyThatWasRefusedLater

# A backup paid a key that the gateway had refused after an earlier loss

**Found by** the gateway's simulation, at seed 8, once [two-routes-3](two-routes-3.md) had changed the timing of its runs. The bug is older than that change.

**What it took.** A payment is queued, a backup is taken, and the database is lost. On an empty one, the request comes again and a limit refuses it, so its caller may pay by another way.
The gateway is then put on the backup. Its recovery read the refusal's note and stored it, but left the payment queued, and `--pay-queued` paid it.

**Fix.** The review cancels a queued payment whose key has such a refusal, as it does one whose key has paid something else. An order that waits in a batch is taken back first, which no test covers.

**Test.** It fails without the fix. Seed 8 proves nothing either way, since any change of the program gives it another run.

**The judge** took any payment that was shown under a refused key for a changed end. It now lets one be cancelled, if the key had been acknowledged and lost before its refusal. Every other status still fails, and so does a payment on the ledger.
No seed has been seen to reach that exception.

**Second reading: too wide, and narrowed.** The exception began with the refusal, although only a later loss can bring the payment back. So a gateway that refused a request, stored it all the same and then cancelled it would have passed.
It now needs a loss after the refusal. The bug above is still caught, since a payment that is shown as plainly queued, sent or paid fails. A cancellation that waits must end, and any other end fails.

Two gaps are older than the change, and were found by reading and not by a seed:

- A payment on the ledger fails only once it has been shown. The books allow one for a key that was acknowledged, lost and refused, if every later answer is the refusal.
- If the first acknowledgement never reached the caller, the judge takes the right cancellation for a fault. That is a false alarm, and no miss.

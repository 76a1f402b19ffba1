Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestANodeThatIsCutOffVouchesForNobody$'

# The audit said `Sound` of a robbed bridge when its node was cut off

**How it showed.** With 25,000,000 forged on Brindle, and a Brindle node that had stopped a day before, the verdict was `Sound`. On such a
node `admin cancel` and `remove-monitor` said "Nothing to do", and `repair --check` missed newer notices.

**Cause.** The first node's head was believed, whatever its age.

**Fix.** The audit and every admin command read through `ethrpc.Current`: a head of at most `--max-head-age`, on whose branch more than half
of the listed nodes are. Otherwise they say `cannot tell`. A pause is sent regardless. So is a cancellation of what the nodes do show,
but it then exits 1.

**Test.** This one and `TestNodesThatAreCutOffLeaveNothingDone`, in internal/tools/admin, both failed with the check of the age taken out.

**Cost.** Availability: no verdict, status, repair or resume while half of the listed nodes are down, or while a ledger has made no block
for a minute, unless the operator lists other nodes or raises the limit. Each query of logs takes a second request.

**Tried against it.** A node that has only just been cut off, listed before one that has not. With one node alone, a verdict can be as
old as the limit.
A second reading judged that harmless for the audit, whose verdict is true of the two blocks that it names, and for `repair` and `resume`, whose calls
name the cursors and the pause. It was not harmless for "Nothing to do": [recovery-25](recovery-25.md).

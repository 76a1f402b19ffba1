Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestTheDefaultAuditTakesNoOlderRepairOnTrust$'

# The default audit called a bridge sound after two wrong repairs in a row

**How it showed.** A call made by hand voided a true debt, or passed over a burn. Both ends then executed another, which changed nothing. The audit said "Sound" while the recipient was 10 short.

**Cause.** It took a repair for right once both ends had executed a later one. [Recovery-72](recovery-72.md) ended that for the admin's commands alone, and by reading not for a related deployment.

**Fix.** Every audit matches all incidents, and the shortcut is gone. The state cannot show that an old repair was right: only its deliveries can.

**Test.** Both cases. Each said "Sound" without the fix.

**Cost.** An earlier incident of 200 forgeries takes 12 requests, where it took 4: 165 requests and 6.7 s after 13 of them, where it was 76 and 2.6 s. Memory grows with the forgeries of all incidents.
The report lists them all as history. One test's limit was raised for this ([changed-checks](../changed-checks.md)).

**Tried against it.** By its author: the random histories of [recovery-71](recovery-71.md), and three incidents on a year-old bridge, which took 119 requests at both of two ages.
A second reading found [recovery-84](recovery-84.md). The histories in [recovery-83](recovery-83.md) found nothing more against this fix.

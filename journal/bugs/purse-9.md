Status: fixed
Test: go test ./cmd/trestle -run TestATableIsNotTakenForAListOfReferences

# `trestle cancel --refs-from` called the lines of a results file cancelled, and stopped no row

**Found by** an independent test of the clients.

**How it showed.** Given a payroll's whole results, the command took each line of CSV for a reference.

**Cause.** Any text is a valid reference, and an unused one can be cancelled.

**Fix.** `cancel` and `references` refuse a file that begins with a header which names `reference`, or has a line of three or more cells of which one is an address.

**Cost.** A true reference of that shape must be given with `--ref`.

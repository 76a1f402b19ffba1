Status: fixed
Test: go test ./internal/tools/payroll -run TestAChangedReferenceIsNoticedThoughItsBlock

# A changed reference is paid again where nothing ties it to the old one

**What it takes.** Somebody changes the reference of a row that has been run, against the manual. Either the machine has no record of that run, and the row is still on its way or shares its block with no row that the file still has.
Or the file has another name, and every reference is clearly new. A program that calls the contracts itself can also have paid an unclean spelling that no client guesses.

**Attempt.** [open-8b](open-8b.md) closed the case in which a block ties the rows together. Here the file, the machine and the ledger are the same as for next month's payroll with equal wages, so a run must refuse both or pay both.
To refuse would have users pass `--new-payments` every month, which also turns off the checks that can tell.

**Way out.** Never change a reference, and keep the results with the file.

**Second reading.** The test shows the bug. The attempt is real, since it closed the part that the ledger can show, which held on the real programs. The reason for the rest is sound: no input tells the two files apart.

**Fixed since,** as the review of 0.4.0 proposed: a run may refuse both. It reads the payer's transfers since [the file's date](../a-row-is-its-reference.md#a-files-date), and refuses an unpaid row that has
the recipient and amount of one whose text the file lacks. `--new-since` lifts that check alone. The test was an expected failure. What is left is [open-8d](open-8d.md).

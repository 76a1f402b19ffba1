Status: fixed
Test: go test ./internal/tools/payroll -run TestNextMonthsFileWithLastMonthsReferences

# February's file with January's references was reported as paid

**Found by** the review of 0.4.0, by reading, as a part of known-112. The run paid nobody, and exited 0.

**Cause.** A payment under a row's reference counted, however old it was.

**Fix.** A row that was paid before [the file's date](../a-row-is-its-reference.md#a-files-date), and is not in the file's own results, has two readings. It is refused, and the message gives both.

**Not chosen:** an exit code for a run that paid nothing new. A job that reruns a killed payroll until it exits 0 would never end, and one new employee would hide the mistake.

**Limit.** January's very file, beside its results, is January's payroll. Running it again must stay safe, so it says that its rows were already paid.

**Cost.** A copy without its results needs `--new-since` after five days.

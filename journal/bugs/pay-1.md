Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatIsCancelledInTheGateway|TestARunOf530cbd75'

# A payroll paid a row that had been cancelled in the gateway

**How it showed.** An independent test of the clients. A run was stopped and started again, and a row was cancelled in the gateway. The run paid it, with exit 0.

**Cause.** Each run had random idempotency keys. It offered its own until the cancellation freed the reference.

**Fix.** A row has the same keys in every run, and goes on to the next only after a payment that had failed before the run. A payment that holds the reference under another key is followed, and the row is not offered meanwhile.

**Test.** The first fails with the fix undone. The second opens results and an archive that 530cbd75 wrote. The original case passes on the real programs, as did a run that the old command began and the new one ended.

**Cost.** A cancelled row needs a new reference to be paid after all.

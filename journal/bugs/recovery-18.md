Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^(TestAPlanVoidsWhatAWrongRepairLeftDue|TestWrongRepairsThatAreCaughtInTimeChangeNoEnding)$'

# After a wrong repair and a forced resume, the next repair paid a transfer twice

**How it showed.** A thief delivered true transfers out of order. A wrong repair left some of them due, and the admin forced a resume.
Nothing had been delivered again, yet the next plan left them due too, and asked for the backing to pay them twice. A second reading
found it, in random histories.

**Cause.** Once a repair had been resumed, its deliveries were matched only with what it had itself marked as settled. And when a later
repair had put that right, the one after it started from the wrong one, and undid the correction.

**Fix.** A repair's deliveries are matched with all that its basis shows as sent, unless a reorg has replaced that. The matching
starts from no repair that left an entry due which a later one has voided.

**Test.** The first test fails with either half taken out, and the random one without the first.

**Cost.** An audit may match one incident more.

**Tried against it.** 300 histories with up to three wrong or partial calls, with and without a resume, and with reorgs that undid some.
800 seeds of each random test of internal/tools/repair. A wrong call with a blank basis is [recovery-24](recovery-24.md).
A further reading found that this fix could void a later transfer: [recovery-26](recovery-26.md).

Status: open
Test: go test ./internal/repair -count 1 -run '^TestAPlanVoidsWhatAWrongRepairLeftDue$'

# A wrong repair with a blank basis is not put right once it has been resumed

**How it showed.** A repair made by hand, with a blank basis, left a deposit due that a thief had already delivered. The admin forced a resume. The next
plan asked for the backing and left it due, so 30 was deposited and 50 minted. `resume` without `--force` refuses after such a repair.

**Cause.** Only the basis says which entries had been sent by then.

**Fix.** None. Without it, the thief's delivery cannot be told from one that was written off, and matching it would void a later, equal transfer
([recovery-1](bug-recovery-1.md)). Send only the calls that `trestle admin repair` plans.

**Test.** Its case "with a blank basis" is expected to fail.

**Tried against it.** The fix of [recovery-18](bug-recovery-18.md), which covers a call that states its basis.

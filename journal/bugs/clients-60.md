Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^TestAWaitByIDOutlastsTheSignersAbsence$'

# `status ID --wait` gave up while the signers were away

**How it showed.** In a second reading of [clients-24](clients-24.md). With fewer than three signers in reach it exited 1 after 10 s, though the manual says that it goes on. By reading, so it did on an idle ledger after 40 s.

**Cause.** The wait follows a transaction, and a status that cannot be told gives none for the ID.

**Fix.** With `--wait` or `--final`, it asks again every second until it can tell.

**Test.** It kills one of three signers, and revives it 20 s later. Without the fix the command exited 1.

**Cost.** Without `--timeout`, it waits for as long as the client cannot tell, as it does for a hash.

**Tried against it.** A second reading saw the test fail without the fix, and found nothing. By reading, a denial still ends the wait, and so does `--timeout`.

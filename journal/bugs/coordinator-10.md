Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestScaleTenPeaksNeedNoSetting$'

# Ten times peak needed `max_entries_in_flight` raised

**How it showed.** `ten-peaks` brings 36,000 burns for each block, and the default let 20,000 through. Release p99 was 219 s.

**Cause.** The limit that keeps a backlog from swamping a block was a constant.

**Fix.** Unless it is set, it is three times the lesser of the last two blocks' arrivals, from 20,000 up to 120,000. One flood does not raise it. The lab no longer sets it.

**Test.** The model at 3,000 burns a second, which fails with a constant 20,000. The scenario itself was not run again.

**Cost.** At that load the coordinator holds up to six times as many entries. A backlog without such traffic takes no more memory than before.

**Tried against it.** A second reading ran the test and read the fix, and found nothing. It did not run the scenario.

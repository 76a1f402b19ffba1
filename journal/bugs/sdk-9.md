Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGetsPastWhateverBlocksItsKey$/^own_lost_reply$'

# A call that sped up its own first attempt said that it had moved no money

**How it showed.** The node took a call's first transaction, but the request timed out. The call sent another behind it, the fees
rose, and it sped up the first, which paid. `send` returned `repeat: true`.

**Cause.** The replacement's hash was not counted among the call's own.

**Fix.** It is, if the transaction that it replaces was.

**Test.** Without the fix, `repeat` was true.

**Cost.** None.

**Tried against it.** The other scenes of stuck transactions. If a call that is still running has its transaction sped up by another
call, it too would report a repeat, with the right transaction. That was only read, and needs fees that outrun its own bumps.
A second reading reran the test and read the fix, and found nothing.

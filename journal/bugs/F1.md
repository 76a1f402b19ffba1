Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^TestANodeThatIsCutOffIsNotBelieved$'

# A command believed the first node to answer

**How it showed.** Of three listed validators, the nearest was cut off. `trestle status` said "no such transfer" of a minted deposit,
and `trestle balance` counted its 25 dollars on both ledgers.

**Cause.** The client took a head from memory as soon as any one node had reported.

**Fix.** Each request asks every node for its head, through `ethrpc.Current`. `Balance` also compares the two contracts, and if one has
consumed what the other lacks, waits for a newer block of the latter.

**Test.** All three parts of the test failed on the code before the fix.

**Cost.** A round trip for each request, and up to a second while a listed node hangs. After a forgery, a balance takes one more block.
See also [clients-2](clients-2.md).

**Tried against it.** The stale node alone, with a head that is still recent, counted the money twice even with a view. That is what the
comparison is for. Quotes and the checks before a payment are tested on an old head. A second reading ran the commands with one of three
validators frozen, and on ledgers that had been idle for over 40 s. There only final transfers had a status until `max_head_age` was
raised, as the manual says.

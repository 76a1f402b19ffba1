Status: open
Test: go test ./client -count 1 -run '^TestALoneNodeThatIsCutOffDoesNotPassForCurrent$'

# Through a node that has just been cut off, a status can be 40 s old

**How it showed.** The list of promises had it as a limit, X20, which the brief does not allow. If a ledger's only listed node, or most of them, was cut off
less than `max_head_age` ago, `status` calls a minted deposit `signing`. By reading, a balance or a quote can be as old. It is what is left of
[F1](bug-F1.md), and the client's side of [api-23](bug-api-23.md).

**Cause.** Until its head is too old, a node that is cut off answers as a current one does. The client waits for a new block only before it denies a
transfer, or counts money on both ledgers.

**Why it is open.** No fix has been tried. Waiting for a new block of each ledger before every answer that is not final would do, and would make each
take up to 12 s.

**Test.** It is expected to fail: 20 s after the mint, nodes that stand at the block before it give the stage `signing` with no doubt.

**Tried against it.** Nothing more.

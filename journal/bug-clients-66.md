Status: open
Test: go test ./internal/admin -count 1 -run '^TestACallIsMadeOnceThoughItsReceiptIsTenBlocksLate$'

# An admin's call is made again if the nodes withhold its receipt

**How it showed.** In the cases tried against [clients-65](bug-clients-65.md). The only node gave each receipt ten blocks late, and `refuse` was carried out twice. What the command reported was true.

**Cause.** A nonce that is used, with no receipt after six blocks, is taken for another command's. The call is then sent with the next one, up to eight times.

**What it can do,** by reading. A timelocked change, a resume and a replacement of a role cannot be made twice: the contracts refuse, and the command exits 1 although the first went through.
The other calls set a state, so a repeat costs gas, and undoes an opposite command that came in between.

**Not fixed.** The command would have to read the state again instead of repeating the call, which changes how every task is sent. That was not tried.

**Test.** It is expected to fail.

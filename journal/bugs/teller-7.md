Status: fixed
Test: go test ./internal/plumbing/keys -run DamagedKeystore

# A damaged keystore crashed a command, or paid from another account than it named

**Found by** an independent test of the clients.

**Cause.** go-ethereum panics on a missing parameter, and nothing compared the unlocked key with the file's `address`. The format's checksum does not cover the cipher's `iv`, so damage there gave another key in silence.

**Fix.** Every program refuses such a file as it unlocks it. A command that only reads still takes the file's `address`, and names the account that it answers for.

**Test.** It fails without the fix.

**Cost.** A keystore with a wrong `address` no longer opens until that is corrected.

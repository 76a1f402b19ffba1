Status: fixed
Test: go test ./internal/plumbing/keys -run 'TwoKeysOfOneModule'

# Two keys in one PKCS#11 module can crash the gateway

**Found by** a reading of the libraries' code.

**How it showed.** Two keys on one SoftHSM token signed at once, after it had lost its sessions. The process died of a segmentation fault in `C_OpenSession`.

**Cause.** After a failure a key finalized the library, under its own lock alone. The process has one copy of the library, which the other key was using.

**Fix.** Keys sign under a shared lock, and restart the library under an exclusive one. A key never uses handles from before a restart, and after another key's restart it only opens a new session.

**Cost.** While one key logs in again, the process's other PKCS#11 keys wait.

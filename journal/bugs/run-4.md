Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'AFullDatabase'

# A gateway with a full disk said `ready`, and the doctor found nothing

**How it showed.** An independent test of the runbooks filled the SQLite disk. For 30 of 30 seconds payments got 503 while `/readyz` said ready.

**Cause.** Readiness came from a read, and the doctor made only an empty folder.

**Fix.** A failed acceptance or commit ends readiness for three seconds, and then until a write succeeds. The doctor writes and syncs a megabyte.

**Test.** It fails if no failure is noted. In the original case the gateway is now not ready, and the doctor exits 1.

**Cost.** A replica is unready for a few seconds after any failed commit.

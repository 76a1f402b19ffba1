Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestARestartLosesNoPost|TestASuspicionOutlastsARestart)$'

# A restart lost alerts for good

**Found by** an independent test of the core services.

**How it showed.** The monitor restarted while its webhook answered 503. The only report of an early release never came, nor did the end of `not_authorized`.

**Cause.** Suspicions and waiting posts were only in memory, while the bookmark that had passed their cause was saved.

**Fix.** They are saved with the bookmark, at each change of the alerts and at a stop. An alert from before a restart gets its end once the monitor has checked its cause.

**Test.** The second fails on 530cbd75. The first uses new methods, so it cannot run there. The case that first showed it fails on 530cbd75's programs, and passes now.

**Cost.** `memory.json` has new, optional fields, and holds the waiting posts. After a crash a post may come twice.

Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'Inspecting'

# A new release's doctor migrated the running gateway's database

**How it showed.** An independent test of the runbooks ran the new doctor beside an older gateway, which then answered 503 and could not restart.

**Cause.** The doctor opened the database as a replica does.

**Fix.** It only reads, and warns that the first start will migrate. It does not open a restored SQLite file at all.

**Test.** The first fails if the inspection migrates. Beside 530cbd75's gateway, on each database, the doctor now warns and payments go on.

**Cost.** None. The first upgraded replica still stops the older ones, since they would ignore what the new schema guards.

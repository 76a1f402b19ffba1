Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestOneWrongBitOnDiskNeitherCrashesNorPauses)$'

# One wrong bit on disk crashed the monitor, or paused an honest bridge

**How it showed.** With the low bit of each byte of `memory.json` flipped in turn, 110 files made the first step panic, and two
raised a finding.

**Cause.** Any JSON was believed.

**Fix.** The file has a checksum. Without the right one, the monitor starts from the ledgers alone.

**Test.** The same flips must each be refused or load exactly what was saved. It fails when the checksum is not compared.

**Cost.** The file's format changes, and an older file is ignored.

**Tried against it.** Flips in the checksum and in the names around it.
A second reading ran the tests, and found nothing.

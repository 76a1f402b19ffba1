Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'RestoredFile|AnotherProgramHasMixed|ReplacedWhileItIsOpen'

# A backup that was copied over a crashed SQLite file paid later requests twice

**How it showed.** An independent test of the operator's tools copied a backup over `gateway.db` after a kill. `gateway recover` found nothing, and 20 of 20 requests were paid again.

**Cause.** SQLite applies whatever log lies beside a file. The log had only the newest state, so the database claimed to know the ledger's last batch, and lacked its payments.

**Fix.** Each checkpoint raises a generation in the file's header, and a stamp beside the file records it. Before SQLite opens a file that is behind its stamp, or has never had a log, the log is set aside. The database is then marked stale.
A file that is overwritten while open answers nothing. If another program has mixed the two, the state disagrees with the tables' newest rows, and the file is refused. A recovery also runs `integrity_check`.

**Test.** The first two tests fail with the stamp's check and the comparison taken out. The original case now pays nothing twice.

**Rerun** with the fixes of [world-5](world-5.md) and [depot-2](depot-2.md): the original script exits 0, with 0 of 20 paid twice.

**Cost.** Two small files in `data_dir`, and three more syncs every 10 s. A recovery reads the whole file once.

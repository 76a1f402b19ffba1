package database

import (
	"bytes"
	"database/sql"
	"os"
	"path/filepath"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

const fill = `CREATE TABLE IF NOT EXISTS keys (name TEXT); CREATE INDEX IF NOT EXISTS by_name ON keys (name);
	WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000) INSERT INTO keys SELECT 'key-' || i FROM n`

// plainFile returns a file with 2,000 rows and no checksums.
func plainFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "test.db")
	db := must.Get(Open(path, Options{}))
	defer db.Close()
	must.Get(db.Writer.Exec(fill))
	return path
}

func openWithChecks(t *testing.T, path string) *DB {
	db := must.Get(Open(path, Options{ChecksPages: true}))
	t.Cleanup(db.Close)
	return db
}

func checksumsAt(path string) Checksums {
	return must.Get(ChecksumsOf(bytes.NewReader(must.Get(os.ReadFile(path)))))
}

func TestEveryDamagedOrMisplacedPageIsNoticed(t *testing.T) {
	const size = 4096
	path := plainFile(t)
	must.NoError(t, AddChecksums(t.Context(), path))
	whole := must.Get(os.ReadFile(path))
	for at := 0; at < len(whole); at += size {
		for name, damage := range map[string]func(page []byte){
			"a flipped bit": func(page []byte) { page[size-trailerSize-1] ^= 1 },
			"zeros":         func(page []byte) { clear(page) },
			"its neighbour": func(page []byte) { copy(page, whole[(at+size)%len(whole):]) },
		} {
			damaged := bytes.Clone(whole)
			damage(damaged[at : at+size])
			must.NoError(t, os.WriteFile(path, damaged, 0o600))
			db := openWithChecks(t, path)
			// Unlike a check of integrity, these compare nothing with anything.
			_, err := db.Reader.Exec("SELECT (SELECT max(length(name)) FROM keys NOT INDEXED), (SELECT max(length(name)) FROM keys INDEXED BY by_name WHERE name > '')")
			if db.Close(); !IsCorrupt(err) {
				t.Errorf("page %d with %s gives %v", at/size+1, name, err)
			}
		}
	}
}

func TestTheLogOfACheckedFileSurvivesACrashAndAnotherProgram(t *testing.T) {
	live := plainFile(t)
	must.NoError(t, AddChecksums(t.Context(), live))
	db := openWithChecks(t, live)
	must.Get(db.Writer.Exec("PRAGMA cache_size = 2")) // A commit then writes some pages twice.
	for range 2 {
		must.Get(db.Writer.Exec(fill))
	}
	for _, isOpenedByAnother := range []bool{false, true} {
		crashed := filepath.Join(t.TempDir(), "test.db")
		for _, suffix := range []string{"", "-wal"} {
			must.NoError(t, os.WriteFile(crashed+suffix, must.Get(os.ReadFile(live+suffix)), 0o600))
		}
		if isOpenedByAnother { // It copies the log to the file when it closes.
			must.NoError(t, using(crashed, func(db *sql.DB) error { return CheckIntegrity(t.Context(), db) }))
		}
		var rows int
		again := openWithChecks(t, crashed)
		must.NoError(t, CheckIntegrity(t.Context(), again.Reader))
		if err := again.Reader.QueryRow("SELECT count(*) FROM keys").Scan(&rows); err != nil || rows != 6000 {
			t.Errorf("it has %d rows: %v", rows, err)
		}
	}

	log := must.Get(os.ReadFile(db.LogPath))
	log[bytes.LastIndex(log, []byte("key-"))] ^= 1
	must.NoError(t, os.WriteFile(db.LogPath, log, 0o600))
	if _, err := db.Reader.Exec("SELECT (SELECT max(length(name)) FROM keys NOT INDEXED), (SELECT max(length(name)) FROM keys INDEXED BY by_name WHERE name > '')"); !IsCorrupt(err) {
		t.Errorf("a flipped bit in the log gives %v", err)
	}
}

func TestChecksumsAreAddedToABackupButNotToDamage(t *testing.T) {
	path, backup := plainFile(t), filepath.Join(t.TempDir(), "backup.db")
	plain := must.Get(os.ReadFile(path))
	got := []Checksums{checksumsAt(path)}
	must.NoError(t, AddChecksums(t.Context(), path))
	must.NoError(t, using(path, func(db *sql.DB) error { _, err := db.Exec("VACUUM INTO ?", backup); return err }))
	got = append(got, checksumsAt(path), checksumsAt(backup))
	must.NoError(t, AddChecksums(t.Context(), backup))
	must.NoError(t, CheckIntegrity(t.Context(), openWithChecks(t, backup).Reader))
	if got[0] != NoChecksums || got[1] != RightChecksums || got[2] != WrongChecksums {
		t.Errorf("the plain file, its copy and the backup have %v", got)
	}

	plain[bytes.LastIndex(plain, []byte("key-"))] ^= 1
	must.NoError(t, os.WriteFile(path, plain, 0o600))
	if err := AddChecksums(t.Context(), path); !IsCorrupt(err) || !bytes.Equal(must.Get(os.ReadFile(path)), plain) {
		t.Errorf("a damaged file gives %v, or has changed", err)
	}
}

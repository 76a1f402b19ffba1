package signer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gofrs/flock"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// oldRecord is what testdata/9d57691 holds. Release 0.3.0 wrote the same files.
var oldRecord = Record{
	Height: 90, Signed: protocol.Checkpoint{{Count: 7, Hash: common.Hash{7}}}, Anchor: BlockID{Number: 83, Hash: common.Hash{8}},
	Time: 1_800_000_090, Halt: "the ledger was rewritten",
}

// folderOf returns the folder of the nth route. The first is that of oldRecord.
func folderOf(t *testing.T, dataDir string, n byte) *routeFolder {
	folder := &routeFolder{dataDir: dataDir, deployment: bridgetest.Deployment}
	folder.deployment.Ashgrove.Bridge[10] += n
	t.Cleanup(folder.release)
	return folder
}

func expectRecord(t *testing.T, folder *routeFolder, want Record) {
	t.Helper()
	if got, err := folder.store(protocol.Deposits).Load(0); err != nil || got != want {
		t.Errorf("the record is %+v, %v; want %+v", got, err, want)
	}
}

func damage(t *testing.T, dir string) {
	for _, name := range []string{"deposits-epoch-0.a", "deposits-epoch-0.b"} {
		must.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte("rot"), 0o600))
	}
}

func signedUpTo(count uint64) Record {
	return Record{Height: count, Signed: protocol.Checkpoint{{Count: count}}}
}

func TestEachRouteFindsItsOwnRecordInMergedFolders(t *testing.T) {
	for name, place := range map[string]func(file string) string{
		"at the top":         func(file string) string { return file },
		"in a folder":        func(file string) string { return "cedar/" + file },
		"in a nested folder": func(file string) string { return "cedar/data/" + file },
		"as a backup":        func(file string) string { return file + ".~1~" },
		"after a takeover":   func(file string) string { return "0a0b0c0d-" + file },
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "data [1]")
			first, second, added := folderOf(t, dir, 0), folderOf(t, dir, 1), folderOf(t, dir, 2)
			elsewhere := filepath.Join(dir, "other")
			must.NoError(t, os.MkdirAll(elsewhere, 0o700))
			must.NoError(t, FileStore{Dir: elsewhere, Route: second.deployment.Leg(protocol.Deposits)}.Save(0, signedUpTo(500)))
			for _, file := range []string{"deposits-epoch-0.a", "deposits-epoch-0.b"} {
				path := filepath.Join(dir, place(file))
				must.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
				must.NoError(t, os.WriteFile(path, must.Get(os.ReadFile("testdata/9d57691/"+file)), 0o600))
			}
			expectRecord(t, first, oldRecord)
			expectRecord(t, second, signedUpTo(500))
			expectRecord(t, added, Record{})

			must.NoError(t, second.store(protocol.Deposits).Save(0, signedUpTo(600)))
			must.NoError(t, added.store(protocol.Deposits).Save(0, signedUpTo(1)))
			expectRecord(t, first, oldRecord)
			expectRecord(t, second, signedUpTo(600))
			expectRecord(t, added, signedUpTo(1))
		})
	}
}

func TestATakeoverLeavesTheOldRecordWholeAndStartsItsOwn(t *testing.T) {
	dir := t.TempDir()
	must.NoError(t, os.CopyFS(dir, os.DirFS("testdata/9d57691")))
	old, heir := folderOf(t, dir, 0), folderOf(t, dir, 0)
	ends := &heir.deployment
	ends.Ashgrove.Version1, ends.Ashgrove.Bridge = ends.Ashgrove.Bridge, common.Address{0xa, 0xff}
	ends.Brindle.Version1, ends.Brindle.Bridge = ends.Brindle.Bridge, common.Address{0xb, 0xff}
	expectRecord(t, heir, Record{})
	must.NoError(t, heir.store(protocol.Deposits).Save(0, signedUpTo(200)))
	expectRecord(t, old, oldRecord)
}

func TestADamagedRecordStopsOnlyItsOwnRoute(t *testing.T) {
	for name, damaged := range map[string]func(*routeFolder) string{
		"in its folder, beside an older one": (*routeFolder).path,
		"from before the upgrade":            func(f *routeFolder) string { return f.dataDir },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			first, second := folderOf(t, dir, 0), folderOf(t, dir, 1)
			for _, direction := range protocol.Directions {
				must.NoError(t, FileStore{Dir: dir, Route: first.deployment.Leg(direction)}.Save(0, signedUpTo(1)))
			}
			expectRecord(t, first, signedUpTo(1))
			damage(t, damaged(first))
			if _, err := first.store(protocol.Deposits).Load(0); err == nil || !strings.Contains(err.Error(), "is damaged") {
				t.Errorf("the damaged record gives %v", err)
			}
			expectRecord(t, second, Record{})
		})
	}
}

func TestADamagedRecordOfNoKnownRouteIsNotTakenForNone(t *testing.T) {
	dir := t.TempDir()
	damage(t, dir)
	if _, err := folderOf(t, dir, 0).store(protocol.Deposits).Load(0); err == nil {
		t.Error("it was passed over")
	}
}

func TestARouteMovesToAnotherProcessWithItsRecord(t *testing.T) {
	dir := t.TempDir()
	stays, leaves, arrives := folderOf(t, dir, 0), folderOf(t, dir, 1), folderOf(t, dir, 1)
	expectRecord(t, stays, Record{})
	expectRecord(t, leaves, Record{})
	must.NoError(t, leaves.store(protocol.Deposits).Save(0, signedUpTo(9)))
	if _, err := arrives.store(protocol.Deposits).Load(0); err == nil || !strings.Contains(err.Error(), "another signer") {
		t.Fatalf("a second signer of the route gets %v", err)
	}
	leaves.release()
	expectRecord(t, arrives, signedUpTo(9))
}

func TestASignerWaitsForAnOlderReleaseToLeaveItsFolder(t *testing.T) {
	dir := t.TempDir()
	old := flock.New(filepath.Join(dir, "lock"))
	must.NoError(t, old.Lock())
	defer old.Close()
	if err := folderOf(t, dir, 0).claim(); err == nil {
		t.Error("both have the folder")
	}
}

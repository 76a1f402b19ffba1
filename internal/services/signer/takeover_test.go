package signer_test

import (
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/signer"
	"trestle.example/trestle/protocol"
)

func TestATakeoverLeavesTheOldRecordWholeAndStartsItsOwn(t *testing.T) {
	dir, heir := t.TempDir(), bridgetest.Deployment
	must.NoError(t, os.CopyFS(dir, os.DirFS("testdata/9d57691")))
	heir.Ashgrove.Version1, heir.Ashgrove.Bridge = heir.Ashgrove.Bridge, common.Address{0xa, 0xff}
	heir.Brindle.Version1, heir.Brindle.Bridge = heir.Brindle.Bridge, common.Address{0xb, 0xff}

	store := signer.FileStore{Dir: dir, Route: heir.Leg(protocol.Deposits)}
	if record, err := store.Load(0); err != nil || record != (signer.Record{}) {
		t.Fatalf("the new bridge starts with %+v: %v", record, err)
	}
	must.NoError(t, store.Save(0, signer.Record{Height: 200}))

	old, _ := heir.TakenOver()
	want := signer.Record{
		Height: 90, Signed: protocol.Checkpoint{{Count: 7, Hash: common.Hash{7}}}, Anchor: signer.BlockID{Number: 83, Hash: common.Hash{8}},
		Time: 1_800_000_090, Halt: "the ledger was rewritten",
	}
	if record, err := (signer.FileStore{Dir: dir, Route: old.Leg(protocol.Deposits)}).Load(0); err != nil || record != want {
		t.Errorf("the old record is %+v: %v", record, err)
	}
}

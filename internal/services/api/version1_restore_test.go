package api

import (
	"errors"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// dropOldLogs makes Ashgrove's node one that has no logs from before the old Vault's handover.
func (o *oldBridge) dropOldLogs() {
	o.Ashgrove.Hide = func(log types.Log) bool {
		return log.Address == o.Old.Ashgrove.Bridge && log.Topics[0] != version1.HandedOverTopic
	}
}

func (r *replica) expectLack(paths ...string) {
	r.t.Helper()
	for _, path := range paths {
		r.refuses(path, http.StatusServiceUnavailable, index.ErrLacksVersion1.Error())
	}
}

// finish follows drain. It hands Ashgrove over, and has the Escrow pay carol's old debts.
func (o *oldBridge) finish(r *replica) {
	o.HandOverOld(protocol.Ashgrove)
	r.Relay()
	r.payCarol()
	o.pass(2 * listEvery)
	r.index()
}

func idsOf(events []Event) (ids []string) {
	for _, event := range events {
		ids = append(ids, summary(event)+" "+event.ID)
	}
	return slices.Sorted(slices.Values(ids))
}

func TestRestoredTablesSayWhatThoseOfVersion1Do(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		o, told := newOldBridge(t).begin().drain(), heardOf(t, "begun")
		whole := o.replicaOn(o.restore("drained", fresh()))
		o.finish(whole)
		whole.call(told).tell()
		for name, location := range map[string]string{"empty": fresh(), "stopped early": o.restore("begun", t.TempDir()+"/index.db")} {
			r, to := o.replicaOn(location).restart(), newReceiver(t)
			if r.index(); name != "empty" {
				to = heardOf(t, "begun")
			}
			for _, path := range []string{"/v1/transfers", "/v1/transfers?ref=invoice-8", "/v1/transactions/" + o.payment.Hex()} {
				if got, want := fetch[TransferPage](r, path), fetch[TransferPage](whole, path); !reflect.DeepEqual(got, want) {
					t.Errorf("%s: %s gives\n%+v\nand should give\n%+v", name, path, got, want)
				}
			}
			if r.call(to).tell(); !slices.Equal(idsOf(to.standing()), idsOf(told.standing())) {
				t.Errorf("%s: the receiver has\n%q\nand should have\n%q", name, idsOf(to.standing()), idsOf(told.standing()))
			}
		}
	})
}

func TestOldTransfersAreNotDeniedWhileTheirLogsAreMissing(t *testing.T) {
	t.Parallel()
	o := newOldBridge(t).begin().drain()
	o.dropOldLogs()
	r := o.replicaOn(t.TempDir() + "/index.db")
	o.finish(r)
	since, old := r.nextSecond(), "/v1/transactions/"+o.txs[3].Hex()
	r.Send(protocol.Payouts, alice, bob, 11*protocol.Unit)
	r.expectPages("/v1/transfers?from="+since+"&", "signing 11")
	r.expectLack(old, old+"/transfers.csv", "/v1/transfers?ref=invoice-3", "/v1/transfers.csv")

	var logs []types.Log
	for _, block := range o.Ashgrove.Blocks {
		logs = append(logs, slices.DeleteFunc(slices.Clone(block.Logs), func(log types.Log) bool {
			return !o.Ashgrove.Hide(log) || !slices.Contains(version1.HistoryFilter(log.Address).Topics[0], log.Topics[0])
		})...)
	}
	for _, hidden := range logs {
		o.Ashgrove.Hide = func(log types.Log) bool { return log.BlockHash == hidden.BlockHash && log.Index == hidden.Index }
		if err := r.restoreVersion1(t.Context()); !errors.Is(err, index.ErrBadLogs) {
			t.Fatalf("without log %d of block %d: %v", hidden.Index, hidden.BlockNumber, err)
		}
	}
	o.Ashgrove.Hide = nil
	r.Must(r.restoreVersion1(t.Context()))
	r.expectPages(old+"?", "old released 3 final")
}

// The replica starts while the old bridge is still at work, and is restarted halfway.
func TestARepairedOldBridgeIsRestoredOnceItIsDrained(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		o := newOldBridge(t).voidSecond()
		o.Close()
		r := o.replicaOn(fresh())
		r.expectLack("/v1/transfers")
		resume := crypto.Keccak256([]byte("resume(uint64,bytes32)"))[:4]
		o.CallOld(protocol.Brindle, audittest.Admin, slices.Concat(resume, common.Hash{31: 1}.Bytes(), common.Hash{}.Bytes()))
		o.RelayOld()
		r = r.restart()
		r.Must(r.restoreVersion1(t.Context()))
		r.index()
		r.expectLack("/v1/transfers")
		o.pass(4)
		r.announce()
		r.Must(r.restoreVersion1(t.Context()))
		r.expectPages("/v1/transfers?", "old minted 3 final", "old voided 2 final", "old minted 1 final")
	})
}

package following

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/chain/version1/version1test"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestEachTransferOfVersion1ShowsHowItEnded(t *testing.T) {
	t.Parallel()
	w, refused, early := version1test.New(t, enginetest.Sender), common.Address{8}, common.Address{9}
	var deposits []version1.Payment
	for i := range 70 { // They fill more than a chunk.
		deposits = append(deposits, version1.Payment{To: []common.Address{enginetest.Sender, refused}[i%2], Amount: 5 * enginetest.Dollar})
	}
	txs := map[protocol.Direction]common.Hash{protocol.Deposits: w.SendOldBatch(protocol.Deposits, enginetest.Sender, deposits...)}
	w.CallOld(protocol.Brindle, audittest.Admin, bridge.Mint.PackSetRefused(refused, true))
	w.Brindle.Pass(reading.CommonSpan)
	w.RelayOld()
	w.Issue(reading.Token.PackBlacklist(enginetest.Creditor))
	w.Issue(reading.Token.PackBlacklist(early))
	txs[protocol.Payouts] = w.SendOldBatch(protocol.Payouts, enginetest.Sender,
		version1.Payment{To: enginetest.Creditor, Amount: enginetest.Dollar}, version1.Payment{To: early, Amount: enginetest.Dollar}, version1.Payment{To: enginetest.Sender, Amount: enginetest.Dollar})
	w.Close()
	if got, err := statusOfTx(t, w.World, protocol.Payouts, txs[protocol.Payouts]); !errors.Is(err, reading.ErrVersion1) {
		t.Errorf("before their delivery, the burns are %+v, %v", got, err)
	}
	w.RelayOld()
	w.Issue(reading.Token.PackUnBlacklist(early))
	paidEarly := w.CallOld(protocol.Ashgrove, enginetest.Sender, bridge.Endpoint.PackPayDebt(early))

	expect := func(debt transfer.Stage) func(hidden string) {
		return func(hidden string) {
			for direction, want := range map[protocol.Direction][]transfer.Stage{
				protocol.Deposits: slices.Repeat([]transfer.Stage{transfer.Minted, transfer.Refunded}, 35),
				protocol.Payouts:  {debt, transfer.Released, transfer.Released},
			} {
				got, err := statusOfTx(t, w.World, direction, txs[direction])
				isRight := slices.EqualFunc(got, want, func(t transfer.Transfer, stage transfer.Stage) bool { return t.Stage == stage && t.Final() })
				if !isRight && (hidden == "" || err == nil) {
					t.Fatalf("without %q, the %s are %.600s, %v", hidden, direction, fmt.Sprint(got), err)
				}
			}
		}
	}
	expect(transfer.Owed)("")
	w.HandOverOld(protocol.Brindle, protocol.Ashgrove)
	expect(transfer.Owed)("")
	enginetest.EachLogHidden(w.Ashgrove, expect(transfer.Owed))
	enginetest.EachLogHidden(w.Brindle, expect(transfer.Owed))
	paidLate := enginetest.PayCreditor(w.World)
	expect(transfer.Released)("")
	if got := must.Get(statusOfTx(t, w.World, protocol.Payouts, txs[protocol.Payouts])); got[0].Destination.Hash != paidLate || got[1].Destination.Hash != paidEarly {
		t.Errorf("the debts are said to be paid by %s and %s", got[0].Destination.Hash, got[1].Destination.Hash)
	}
}

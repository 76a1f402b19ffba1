package following

import (
	"errors"
	"math/big"
	"testing"

	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestATransactionThatRanAndIsNoTransferSaysWhere(t *testing.T) {
	w := audittest.NewDeep(t, [3]uint32{2, 2, 2}, enginetest.Alice.Address())
	w.Must(w.Brindle.Mine(evmtest.Tx{From: enginetest.Alice.Address(), To: w.Deployment.Brindle.Token, Data: reading.Token.PackTransfer(enginetest.Creditor, big.NewInt(1))}))
	block := *w.Brindle.Tip()
	for _, isFinal := range []bool{false, true} {
		_, err := statusOfTx(t, w, protocol.Payouts, block.Logs[0].TxHash)
		if unknown, ok := errors.AsType[*reading.UnknownError](err); !ok || unknown.Ran == nil || *unknown.Ran != (reading.Ran{Ledger: "brindle", Block: block.Number, Final: isFinal}) {
			t.Errorf("it gives %v", err)
		}
		w.Brindle.Pass(1)
	}
}

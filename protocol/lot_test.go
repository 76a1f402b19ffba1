package protocol_test

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/protocol"
)

// The Minter takes any 64 bytes as a lot, so a reader must find the lot of whatever stolen keys deliver.
func FuzzEveryRowOfATableIsALot(f *testing.F) {
	for _, kind := range []byte{0, 1, 4, 9, 0xff} {
		f.Add(append([]byte{kind}, bytes.Repeat([]byte{0xfe}, protocol.LotRowSize-1)...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		row := common.RightPadBytes(data, protocol.LotRowSize)[:protocol.LotRowSize]
		hash := crypto.Keccak256(row)
		entry := protocol.Entry{Kind: protocol.FastDeposit, Sender: common.Address(hash), Detail: protocol.Uint40(hash[common.AddressLength:])}
		var lots protocol.Lots
		if lots.AddTable(row); !lots.Attach(&entry) {
			t.Fatalf("the entry of the lot %x does not find it", row)
		}
		if again := protocol.AppendLots(nil, []protocol.Entry{entry}); !bytes.Equal(again, row) {
			t.Errorf("the lot %x is written as %x", row, again)
		}
	})
}

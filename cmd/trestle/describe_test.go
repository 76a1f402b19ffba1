package main

import (
	"math/big"
	"strings"
	"testing"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestWhatIsSaidOfAThirdLedgerNamesItsBlock(t *testing.T) {
	first, last := transfer.AsOf{Ashgrove: 10, Brindle: 20}, transfer.AsOf{Ashgrove: 11, Brindle: 345}
	second := &transfer.Transfer{Direction: protocol.Deposits, AsOf: last}
	burn := transfer.Transfer{Direction: protocol.Payouts, To: "Cedar", Onward: &transfer.Onward{Deposit: second}, AsOf: first}
	if text := describe(protocol.Deployment{}, burn); !strings.Contains(text, "Ashgrove block 11 and Cedar block 345") {
		t.Errorf("an onward transfer's status is\n%s", text)
	}
	others := []otherBalance{{Route: "cedar", Balance: &client.Balance{Brindle: client.Holding{CoinWei: new(big.Int)}, AsOf: last}}}
	if text := describeOthers(protocol.Network{{Name: "cedar"}}, others); !strings.Contains(text, "block 345") {
		t.Errorf("another route's balance is\n%s", text)
	}
}

// Command gas prints what the contracts cost, as one JSON object of receipt gas.
//
// It runs the committed bytecode on go-ethereum under Osaka's rules, in the steady state: the bridge has been
// used before, and the depositor's allowance is unlimited. Single transfers have a reference. Batch figures are per transfer, and include the
// transaction's own cost and its three signatures. The last result is committed as gas.json.
//
// With -table it prints the table in docs/performance.md, which also has Circle's USDC and Amsterdam's gas prices.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/big"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/thirdparty"
	"trestle.example/trestle/protocol"
)

const batchSize = 300

type figures struct {
	Deposit         uint64 `json:"deposit"`
	Burn            uint64 `json:"burn"`
	MintNew         uint64 `json:"mint_new"`
	MintExisting    uint64 `json:"mint_existing"`
	ReleaseNew      uint64 `json:"release_new"`
	ReleaseExisting uint64 `json:"release_existing"`
}

func main() {
	asTable := flag.Bool("table", false, "compare USDC with the stand-in under both forks; run it in the lab's folder")
	flag.Parse()
	if err := run(*asTable); err != nil {
		fmt.Fprintln(os.Stderr, "gas:", err)
		os.Exit(1)
	}
}

func run(asTable bool) error {
	if asTable {
		usdc, err := thirdparty.Load("..")
		if err != nil {
			return err
		}
		text, err := table(usdc)
		fmt.Print(text)
		return err
	}
	measured, err := setting{}.measure()
	if err != nil {
		return err
	}
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(measured)
}

func table(usdc *thirdparty.Contracts) (string, error) {
	heading, rule := "| |", "| --- |"
	rows := []string{"| Deposit |", "| Burn |", "| Mint to a new holder |", "| Mint to an existing one |", "| Release to a new holder |", "| Release to an existing one |"}
	for _, s := range settings(usdc) {
		f, err := s.measure()
		if err != nil {
			return "", fmt.Errorf("%s: %w", s, err)
		}
		heading, rule = fmt.Sprint(heading, " ", s, " |"), rule+" --- |"
		for i, gas := range []uint64{f.Deposit, f.Burn, f.MintNew, f.MintExisting, f.ReleaseNew, f.ReleaseExisting} {
			rows[i] += fmt.Sprintf(" %d,%03d |", gas/1000, gas%1000)
		}
	}
	return heading + "\n" + rule + "\n" + strings.Join(rows, "\n") + "\n", nil
}

func (s setting) measure() (f figures, err error) {
	amount := big.NewInt(int64(100 * protocol.Unit))

	deposit := func(ref common.Hash) []byte {
		return vaultABI.PackDeposit(bindings.IVaultDeposit{Recipient: holder(0), Amount: amount, Ref: ref})
	}
	if f.Deposit, f.ReleaseNew, f.ReleaseExisting, err = s.measureEnd(protocol.Payouts, deposit); err != nil {
		return f, fmt.Errorf("the Vault: %w", err)
	}

	burn := func(ref common.Hash) []byte {
		return minterABI.PackBurn(bindings.IMinterBurn{ChainId: big.NewInt(ashgroveID), Recipient: holder(0), Amount: amount, Ref: ref})
	}
	if f.Burn, f.MintNew, f.MintExisting, err = s.measureEnd(protocol.Deposits, burn); err != nil {
		return f, fmt.Errorf("the Minter: %w", err)
	}
	return f, nil
}

// measureEnd prices one transfer out of the end that receives inbound, and a batch into it: first to new holders,
// then to the same ones again.
func (s setting) measureEnd(inbound protocol.Direction, transfer func(ref common.Hash) []byte) (single, toNew, toExisting uint64, err error) {
	e := s.newEnd(inbound)

	// The warm-up fills every slot that is only ever empty once, and gives the user tokens to send.
	warmUp := e.entries(protocol.Lanes)
	for i := range warmUp {
		warmUp[i].Recipient = user
	}
	e.deliver(warmUp, threshold)
	e.call(e.Bridge, transfer(hashOf("the invoice before")))

	single = e.call(e.Bridge, transfer(hashOf("an invoice")))
	batch := e.entries(batchSize)
	perTransfer := func() uint64 { return (e.deliver(batch, threshold) + batchSize - 1) / batchSize }
	toNew = perTransfer()
	toExisting = perTransfer()

	// A skip or a debt has another price, so the figures count only if everybody was paid.
	for _, entry := range batch {
		if got := e.balance(entry.Recipient); e.err == nil && got != 2*entry.Amount {
			e.err = fmt.Errorf("%s holds %s, not %s", entry.Recipient, got, 2*entry.Amount)
		}
	}
	return single, toNew, toExisting, e.err
}

// Command gas prints what the contracts cost, as one JSON object of receipt gas.
//
// It runs the committed bytecode on go-ethereum under Osaka's rules, in the steady state: the bridge has been
// used before, and the depositor's allowance is unlimited. Each figure is for one transfer, and includes its share of the
// transaction's own cost and of a delivery's three signatures. The last result is committed as gas.json.
//
// With -table it prints the tables in docs/gas.md, which compare the figures with their targets and with version 1's,
// and also have Circle's USDC and Amsterdam's gas prices.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"

	"trestle.example/trestle/internal/testrig/thirdparty"
)

func main() {
	asTable := flag.Bool("table", false, "print the tables of docs/gas.md; run it in the lab's folder")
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
		text, err := tables(usdc)
		fmt.Print(text)
		return err
	}
	measured, err := setting{}.measure(true)
	if err != nil {
		return err
	}
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(measured)
}

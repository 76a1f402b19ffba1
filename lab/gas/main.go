// Command gas prints what the contracts cost, as one JSON object of receipt gas.
//
// It runs the committed bytecode on go-ethereum under Osaka's rules, in the steady state: the bridge has been
// used before, and the depositor's allowance is unlimited. Each figure is for one transfer, and includes its share of the
// transaction's own cost and of a delivery's three signatures. The last result is committed as gas.json.
//
// With -mix it prints the figures for the gateway's traffic on ends with every optional part, under both forks and with
// both dollars. The last result is committed as mix.json.
//
// With -table it prints the figures of docs/gas.md, beside their targets and those of release 0.1.0. The tables
// also have Circle's USDC and Amsterdam's gas prices.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"

	"trestle.example/trestle/internal/testrig/thirdparty"
)

func main() {
	asTable := flag.Bool("table", false, "print the figures of docs/gas.md, beside those of release 0.1.0; run it in the lab's folder")
	mix := flag.Bool("mix", false, "print the figures of mix.json; run it in the lab's folder")
	flag.Parse()
	if err := run(*asTable, *mix); err != nil {
		fmt.Fprintln(os.Stderr, "gas:", err)
		os.Exit(1)
	}
}

func run(asTable, mix bool) error {
	if !asTable && !mix {
		return printJSON(setting{}.measure(true))
	}
	usdc, err := thirdparty.Load("..")
	if err != nil {
		return err
	}
	if mix {
		return printJSON(measureMixes(usdc))
	}
	text, err := tables(usdc)
	fmt.Print(text)
	return err
}

func printJSON(measured any, err error) error {
	if err != nil {
		return err
	}
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(measured)
}

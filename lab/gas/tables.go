package main

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"trestle.example/trestle/internal/testrig/thirdparty"
)

// version1JSON has the same steps, measured on the contracts of release 0.1.0. Those have only text references, take
// each signed burn in a transaction of its own, and fit 490 mints or 3,600 releases in a full delivery.
//
//go:embed version1.json
var version1JSON []byte

// step is a part of a transfer's way, and the figures that add up to its gas.
type step struct {
	name string
	keys []string
}

func stepOf(name string, keys ...string) step { return step{name, keys} }

func (f figures) sum(steps ...step) (gas uint64) {
	for _, s := range steps {
		for _, key := range s.keys {
			gas += f[key]
		}
	}
	return gas
}

// targets are what five times the peak needs, to fit Ethereum's blocks.
var targets = []struct {
	step
	most uint64
}{
	{stepOf("Deposit, in a batch of 500", "deposit_batched"), 1_100},
	{stepOf("Mint to a returning holder, in a full delivery", "mint_returning"), 8_500},
	{stepOf("Burn signed by its user, in a batch of 500", "burn_signed"), 17_000},
	{stepOf("Release to a partner, in a full delivery", "release_partner"), 520},
}

// ways lists the ways to send and to deliver in each direction.
var ways = []struct {
	name           string
	send, delivery []step
}{
	{"Deposit", sending("deposit"), append(delivering("mint"),
		stepOf("Returning holder, full", "mint_returning"), stepOf("Refunded, 300", "skip", "refund"))},
	{"Burn", append(sending("burn"), stepOf("Whole balance, no reference", "burn_all"), stepOf("Signed, batch of 500", "burn_signed")), append(delivering("release"),
		stepOf("Partner, full", "release_partner"), stepOf("First debt, 300", "debt_first"), stepOf("Later debt, 300", "debt_later"),
		stepOf("First debt and its payment", "debt_first", "debt_payment"))},
}

func sending(key string) []step {
	return []step{
		stepOf("Single, no reference", key+"_plain"), stepOf("Single, number", key+"_numbered"), stepOf("Single, text", key),
		stepOf("Sponsored, text", key+"_sponsored"), stepOf("Batch of 20, numbers", key+"_few"),
		stepOf("Batch of 500, numbers", key+"_batched"), stepOf("Batch of 500, texts", key+"_batched_text"),
	}
}

func delivering(key string) []step {
	return []step{
		stepOf("Holder, alone", key+"_alone"), stepOf("Holder, 20", key+"_few"), stepOf("Holder, 300", key+"_existing"), stepOf("New holder, 300", key+"_new"),
	}
}

// page is Markdown tables.
type page struct{ strings.Builder }

func (p *page) heading(cells ...string) {
	p.WriteString("\n")
	p.row(cells...)
	p.row(slices.Repeat([]string{"---"}, len(cells))...)
}

func (p *page) row(cells ...string) { p.WriteString("| " + strings.Join(cells, " | ") + " |\n") }

func commas(gas uint64) string {
	if gas < 1000 {
		return strconv.FormatUint(gas, 10)
	}
	return fmt.Sprintf("%s,%03d", commas(gas/1000), gas%1000)
}

// change is bold if it is a rise of over 3%.
func change(before, now uint64) string {
	text := fmt.Sprintf("%+.1f%%", 100*(float64(now)/float64(before)-1))
	if 100*now > 103*before {
		return "**" + text + "**"
	}
	return text
}

func tables(usdc *thirdparty.Contracts) (string, error) {
	var old figures
	if err := json.Unmarshal(version1JSON, &old); err != nil {
		return "", err
	}
	now, err := setting{}.measure(true)
	if err != nil {
		return "", err
	}
	var p page
	p.heading("Gas for one transfer", "Version 1", "Now", "Target")
	for _, target := range targets {
		p.row(target.name, commas(old.sum(target.step)), commas(now.sum(target.step)), commas(target.most))
	}
	if err := p.compareMixes(usdc); err != nil {
		return "", err
	}
	p.compare(old, now)
	if err = p.compareSettings(usdc); err == nil {
		err = p.compareTokens(usdc)
	}
	return p.String(), err
}

// compare gives each step by itself, and then the change for a whole transfer, by how it is sent and delivered.
func (p *page) compare(old, now figures) {
	for _, way := range ways {
		for i, steps := range [][]step{way.send, way.delivery} {
			p.heading(way.name+[...]string{": sending", ": delivery"}[i], "Version 1", "Now", "Change")
			for _, s := range steps {
				p.row(s.name, commas(old.sum(s)), commas(now.sum(s)), change(old.sum(s), now.sum(s)))
			}
		}
		names := []string{way.name + ": end to end"}
		for _, delivery := range way.delivery {
			names = append(names, delivery.name)
		}
		p.heading(names...)
		for _, send := range way.send {
			cells := []string{send.name}
			for _, delivery := range way.delivery {
				cells = append(cells, change(old.sum(send, delivery), now.sum(send, delivery)))
			}
			p.row(cells...)
		}
	}
}

func (p *page) compareSettings(usdc *thirdparty.Contracts) error {
	names, columns := []string{"Gas for one transfer"}, []figures{}
	for _, s := range settings(usdc) {
		f, err := s.measure(false)
		if err != nil {
			return fmt.Errorf("%s: %w", s, err)
		}
		names, columns = append(names, s.String()), append(columns, f)
	}
	p.heading(names...)
	for _, s := range []step{
		stepOf("Deposit with a number", "deposit_numbered"), stepOf("Deposit with a text", "deposit"), targets[0].step,
		stepOf("Burn with a number", "burn_numbered"), stepOf("Burn with a text", "burn"),
		stepOf("Mint to a new holder", "mint_new"), stepOf("Mint to an existing one", "mint_existing"),
		stepOf("Release to a new holder", "release_new"), stepOf("Release to an existing one", "release_existing"), stepOf("Release to a partner", "release_partner"),
	} {
		cells := []string{s.name}
		for _, f := range columns {
			cells = append(cells, commas(f.sum(s)))
		}
		p.row(cells...)
	}
	return nil
}

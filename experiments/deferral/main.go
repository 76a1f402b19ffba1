// Command deferral plays a scenario's deposits into a Minter with lanes, and into one with a single sequence.
// The bytecode, gas and signatures are real. The clock is not: Ashgrove makes a block every 12 s, and Brindle takes
// one delivery a second, the first of them one second after finality. Start it with the script beside it.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"time"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

const (
	epoch        = 1_800_000_000
	blockSeconds = 12
	reorgHeight  = 20
	reorgDepth   = 10
)

type trial struct {
	name     string
	dailyCap protocol.Amount
	reorg    bool
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: deferral SCENARIO FILE_WITH_THE_OTHER_MINTERS_BYTECODE")
	}
	var deposits []deposit
	for _, t := range must(scenario.Load(os.Args[1])).Schedule().Transfers[scenario.Ashgrove] {
		block := uint64(t.At/(blockSeconds*time.Second)) + 1
		deposits = append(deposits, deposit{protocol.Entry{
			Kind: protocol.Deposit, Sender: t.From, Recipient: t.To, Amount: protocol.Amount(t.Amount), Detail: epoch + block*blockSeconds + 3600,
		}, block})
	}
	deferring := string(must(os.ReadFile(os.Args[2])))
	for _, t := range []trial{{"as scheduled", protocol.DefaultDailyCap, false}, {"daily cap of 25,000,000", 25_000_000 * protocol.Unit, false},
		{"reorg of 10 blocks", protocol.DefaultDailyCap, true}} {
		fmt.Printf("\n%s\n", t.name)
		t.play("lanes", lanes{}, bindings.MinterMetaData.Bin, deposits)
		t.play("deferral", sequence{}, deferring, deposits)
		if t.dailyCap == protocol.DefaultDailyCap && !t.reorg {
			t.play("strict", sequence{strict: true}, deferring, deposits)
		}
	}
}

// result is what one design did in one trial.
type result struct {
	settled            [protocol.Lanes][]deposit
	delays             [protocol.Lanes][]uint64
	gas, largest, sent uint64
	mostStored, stored uint64
	reverts            map[string]int
}

func (t trial) play(name string, d design, bytecode string, deposits []deposit) {
	m, s, r := deploy(bytecode, t.dailyCap), newSource(deposits), result{reverts: map[string]int{}}
	checkpoints := d.cut(s, m.route.Origin())
	for m.second = 1; m.second <= (s.lastHeight()+2)*blockSeconds; m.second++ {
		if t.reorg && m.second == (reorgHeight+1)*blockSeconds {
			// The worst case: a quorum that has no record of the old branch, and so signs the new one.
			s = newSource(reorged(s.all))
			checkpoints = d.cut(s, m.route.Origin())
			fmt.Printf("  %-9s on the old branch: minted %s, stored %s\n", name, r.orphanedMints(), r.orphanedInStorage(deposits, d, m))
		}
		height := (m.second - 1) / blockSeconds
		r.deliver(m, d, s, checkpoints[:sort.Search(len(checkpoints), func(i int) bool { return checkpoints[i].height > height })])
	}
	r.check(m)
	r.print(name, s)
}

// deliver sends the newest checkpoint that fits a transaction.
func (r *result) deliver(m *minter, d design, s source, checkpoints []signed) {
	status := m.status()
	for ; len(checkpoints) > 0; checkpoints = checkpoints[:len(checkpoints)-1] {
		b := d.carry(s, checkpoints, status)
		if b.size() > maxEntries {
			continue
		}
		if b.size() == 0 {
			return
		}
		gas, err := m.deliver(b)
		if err != nil {
			r.reverts[err.Error()]++
			return
		}
		r.gas, r.largest, r.sent = r.gas+gas, max(r.largest, gas), r.sent+1
		var counts [protocol.Lanes]uint64
		counts, r.stored = d.settled(m.status())
		r.mostStored = max(r.mostStored, r.stored)
		for tier, count := range counts {
			for _, done := range s.tiers[tier][len(r.settled[tier]):count] {
				if m.second <= done.finalAt()*blockSeconds {
					log.Fatal("a deposit was settled before it was final")
				}
				r.settled[tier], r.delays[tier] = append(r.settled[tier], done), append(r.delays[tier], m.second-done.finalAt()*blockSeconds)
			}
		}
		return
	}
}

// reorged replaces the last reorgDepth blocks at reorgHeight: a tenth of their deposits go, and the rest change places.
func reorged(all []deposit) []deposit {
	from, to := countThrough(all, reorgHeight-reorgDepth, 1), countThrough(all, reorgHeight, 1)
	returning := slices.Clone(all[from:to])
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(returning), func(i, j int) { returning[i], returning[j] = returning[j], returning[i] })
	returning = returning[:len(returning)*9/10]
	for i := range returning {
		returning[i].block = reorgHeight - reorgDepth + 1 + uint64(i*reorgDepth/len(returning))
	}
	return slices.Concat(all[:from], returning, all[to:])
}

func describeOrphans(deposits []deposit) string {
	count, value := 0, protocol.Amount(0)
	for _, d := range deposits {
		if d.block > reorgHeight-reorgDepth {
			count, value = count+1, value+d.Amount
		}
	}
	return fmt.Sprintf("%d worth %s", count, value)
}

func (r *result) orphanedMints() string { return describeOrphans(slices.Concat(r.settled[:]...)) }

func (r *result) orphanedInStorage(old []deposit, d design, m *minter) string {
	var stored []deposit
	if _, defers := d.(sequence); defers {
		for tier, queue := range m.status().Cursors {
			if tier > 0 {
				stored = append(stored, newSource(old).tiers[tier][queue.Count:queue.Due]...)
			}
		}
	}
	return describeOrphans(stored)
}

// check compares the token's supply with the deposits that the cursors claim.
func (r *result) check(m *minter) {
	var want protocol.Amount
	refused := scenario.Refused(scenario.Brindle)
	for _, d := range slices.Concat(r.settled[:]...) {
		if !slices.Contains(refused, d.Recipient) {
			want += d.Amount
		}
	}
	if got := m.supply(); got != want {
		log.Fatalf("the supply is %s, and the settled deposits come to %s", got, want)
	}
}

func (r *result) print(name string, s source) {
	settled := uint64(len(slices.Concat(r.settled[:]...)))
	fmt.Printf("  %-9s %d gas a deposit, %d deliveries of up to %d gas, %d slots at most and %d left, reverts %v\n",
		name, r.gas/settled, r.sent, r.largest, r.mostStored, r.stored, r.reverts)
	for tier, delays := range r.delays {
		if slices.Sort(delays); len(delays) > 0 {
			fmt.Printf("    tier %d: %d of %d settled, p50 %d s, p99 %d s\n", tier, len(delays), len(s.tiers[tier]), delays[len(delays)/2], delays[len(delays)*99/100])
		}
	}
}

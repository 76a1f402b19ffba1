package phases

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/protocol"
)

// Print writes the record as two tables in Markdown: when each phase ended, and what the processes did until 90% of a wave was minted.
func (r *Record) Print(out io.Writer) error {
	var all [len(protocol.Sides)][]wave
	for _, side := range protocol.Sides {
		all[side] = waves(&r.ledgers[side], &r.ledgers[side.Other()])
	}
	if len(all[protocol.Ashgrove]) == 0 {
		return errors.New("no block's deposits were seen from their finality to their mints: watch for longer, while the network has traffic")
	}
	var text strings.Builder
	text.WriteString("| Seconds after finality: median (worst) | First | Half | 90% | Last | Most often last |\n| --- | --: | --: | --: | --: | --- |\n")
	for _, side := range protocol.Sides {
		name := fmt.Sprintf("%d waves of %s", len(all[side]), side.Outbound())
		printPhase(&text, name+": nodes have the block", all[side], func(w wave) phase { return w.imported })
		printPhase(&text, "signers have signed", all[side], func(w wave) phase { return w.signed })
		printPhase(&text, "transfers are delivered", all[side], func(w wave) phase { return w.delivered })
	}
	r.printUsage(&text, all[protocol.Ashgrove])
	_, err := io.WriteString(out, text.String())
	return err
}

func printPhase(text *strings.Builder, name string, all []wave, of func(wave) phase) {
	if len(all) == 0 {
		return
	}
	fmt.Fprintf(text, "| %s |", name)
	for _, percent := range []uint64{0, 50, 90, 100} {
		var times []float64
		for _, w := range all {
			times = append(times, of(w).at(percent).after.Seconds())
		}
		slices.Sort(times)
		fmt.Fprintf(text, " %.2f (%.2f) |", times[len(times)/2], times[len(times)-1])
	}
	lasts := map[string]int{}
	for _, w := range all {
		lasts[of(w).at(100).by]++
	}
	if most := slices.MaxFunc(slices.Sorted(maps.Keys(lasts)), func(a, b string) int { return cmp.Compare(lasts[a], lasts[b]) }); most != "" {
		fmt.Fprintf(text, " %s, %d%%", most, 100*lasts[most]/len(all))
	}
	text.WriteString(" |\n")
}

// alike matches the numbers of processes that do the same work. Replicas of which one leads keep theirs.
var alike = regexp.MustCompile(`(signer|validator|api)-\d+`)

func (r *Record) printUsage(text *strings.Builder, all []wave) {
	isBeforeTheTail := func(at time.Time) bool {
		return slices.ContainsFunc(all, func(w wave) bool { return !at.Before(w.finalAt) && at.Sub(w.finalAt) <= w.delivered.at(90).after })
	}
	kinds := map[string]usage{}
	for name, samples := range r.usage {
		kind := alike.ReplaceAllString(name, "$1")
		sum := kinds[kind]
		sum.add(samples, isBeforeTheTail)
		kinds[kind] = sum
	}
	text.WriteString("\n| Each process | Computing | On disk | Waiting | Cores: user | kernel | queued |\n| --- | --: | --: | --: | --: | --: | --: |\n")
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		if u := kinds[kind]; u.samples > 0 {
			fmt.Fprintf(text, "| %s | %.0f%% | %.0f%% | %.0f%% | %.2f | %.2f | %.2f |\n", kind,
				100*u.running/u.samples, 100*u.onDisk/u.samples, 100*u.idle/u.samples, u.user/u.seconds, u.kernel/u.seconds, u.queued/u.seconds)
		}
	}
}

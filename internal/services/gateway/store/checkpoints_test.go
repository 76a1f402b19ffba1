package store

import (
	"testing"

	"trestle.example/trestle/transfer"
)

func TestOnlyAReorgPastTheUpgradeRevivesWhatAnEarlierReleaseGaveUp(t *testing.T) {
	onBoth(t, func(f *fixture) {
		ctx := f.Context()
		f.deposits(1, 1)
		ok(f.Cancel(ctx, IDOf("1")))
		f.is(f.write(ctx, (*session).addFirstCheckpoint), nil)
		f.deposits(2, 2)
		ok(f.Cancel(ctx, IDOf("2")))
		revivedAfter := func(standing, dropped Checkpoint) (seqs []int64) {
			f.is(f.DropCheckpoints(ctx, standing, dropped), nil)
			for _, ends := range ok(f.EndsAfter(ctx, 0)) {
				seqs = append(seqs, ends.Revived...)
			}
			return seqs
		}
		first, second := Checkpoint{Blocks: [...]transfer.Block{{Number: 5}, {Number: 5}}}, Checkpoint{Blocks: [...]transfer.Block{{Number: 9}, {Number: 9}}}
		f.equal(len(revivedAfter(first, second)), 0)
		f.equal(revivedAfter(Checkpoint{}, first), []int64{1})
	})
}

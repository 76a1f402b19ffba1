package payroll

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/fsutil"
)

// lot is fast rows that a filler pays together. It is in the archive from before it is sent until its deposit is final.
//
// SECURITY: a reorg can drop the deposit and leave the fill. The rows would pay their recipients again in any other lot.
type lot struct {
	Payer  Payer          `json:"payer"`
	Orders []client.Order `json:"orders"`

	path       string
	rows       []*Row // those that the file has, in the order of Orders
	isTooLarge bool
}

// lotBook has the lots of a run's rows.
type lotBook struct {
	mu   sync.Mutex
	open []*lot
	// mostRows, unless it is zero, limits new batches, since the nodes have refused a lot for its size.
	mostRows int
}

func (r *Run) lotsFolder() string { return filepath.Join(r.Archive, "lots") }

// readLots gives the rows the lots of earlier runs on this machine, with any payer.
func (r *Run) readLots() error {
	files, err := os.ReadDir(r.lotsFolder())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	byReference := make(map[string]*Row, len(r.Rows))
	for _, row := range r.Rows {
		byReference[row.Reference] = row
	}
	for _, file := range files {
		l := &lot{path: filepath.Join(r.lotsFolder(), file.Name())}
		text, err := os.ReadFile(l.path)
		if filepath.Ext(l.path) != ".json" || errors.Is(err, fs.ErrNotExist) { // Another run may be writing or deleting it.
			continue
		} else if err == nil {
			err = json.Unmarshal(text, l)
		}
		if err != nil {
			return fmt.Errorf("%s records fast rows that a filler may have paid, and cannot be read: %w", l.path, err)
		}
		for i := range l.Orders {
			l.Orders[i].IsRow = true // The JSON leaves it out.
			if row := byReference[l.Orders[i].Reference]; row != nil && row.Recipient == l.Orders[i].To && l.Payer.Route == r.Payer.Route {
				l.rows = append(l.rows, row)
			}
		}
		r.lots.add(l)
	}
	return nil
}

func (b *lotBook) add(l *lot) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, row := range l.rows {
		row.lot = l
	}
	if len(l.rows) > 0 {
		b.open = append(b.open, l)
	}
}

// recordLots must precede the first sending of a batch.
func (r *Run) recordLots(ctx context.Context, batch []*Row) (lots []*lot, _ error) {
	orders := ordersOf(batch, r.Payer.Direction)
	if !orders[0].Fast {
		return nil, nil
	}
	cut, err := r.Bridge.Lots(ctx, orders)
	if err != nil {
		return nil, err
	}
	err = os.MkdirAll(r.lotsFolder(), 0o700)
	for i := 0; i < len(cut) && err == nil; i++ {
		l := &lot{Payer: r.Payer, path: filepath.Join(r.lotsFolder(), rand.Text()+".json")}
		for _, index := range cut[i] {
			l.Orders, l.rows = append(l.Orders, orders[index]), append(l.rows, batch[index])
		}
		text, _ := json.Marshal(l) // A lot always encodes.
		lots, err = append(lots, l), fsutil.Replace(l.path, text, 0o600)
		r.lots.add(l)
	}
	if err == nil {
		err = fsutil.SyncDir(r.lotsFolder())
	}
	if err != nil {
		r.forgetLots(lots...)
		return nil, refuseArchive(err)
	}
	return lots, nil
}

// forgetLots is for lots that no filler has paid, or whose rows have left for good. The archive keeps any with rows of another file.
func (r *Run) forgetLots(lots ...*lot) {
	for _, l := range lots {
		if len(l.rows) == len(l.Orders) {
			_ = os.Remove(l.path) // One that stays is only asked about again.
		}
		r.lots.release(l)
	}
}

// release lets a lot's rows go on without it, or with another lot that they have had.
func (b *lotBook) release(l *lot) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open = slices.DeleteFunc(b.open, func(other *lot) bool { return other == l })
	for _, row := range l.rows {
		if row.lot != l {
			continue
		}
		row.lot = nil
		if i := slices.IndexFunc(b.open, func(other *lot) bool { return slices.Contains(other.rows, row) }); i >= 0 {
			row.lot = b.open[i]
		}
	}
}

// canGoAgain reports whether the run would make the very same lot.
func (l *lot) canGoAgain() bool {
	r := l.rows[0].run
	_, isDirect := r.Channel.(direct)
	return isDirect && r.Fast && l.Payer == r.Payer && !l.isTooLarge && slices.EqualFunc(l.rows, l.Orders, func(row *Row, order client.Order) bool {
		return isPending(row) && row.lot == l && row.Amount == order.Amount
	})
}

// sendable leaves out the rows that must wait for an answer about one of their lots.
func (b *lotBook) sendable(rows []*Row) []*Row {
	waits := map[*Row]bool{}
	for _, l := range b.open {
		for i, can := 0, l.canGoAgain(); i < len(l.rows) && !can; i++ {
			waits[l.rows[i]] = true
		}
	}
	return those(rows, func(row *Row) bool { return !waits[row] })
}

func lotsAmong(rows []*Row) (lots []*lot) {
	for _, row := range rows {
		if row.lot != nil && !slices.Contains(lots, row.lot) {
			lots = append(lots, row.lot)
		}
	}
	return lots
}

func hasLeft(row *Row) bool { return row.Tx != common.Hash{} }

// reviewLots asks the destination about the lots that the source lacks and that cannot go again. It sets their rows aside if a filler
// has paid them, and otherwise frees them.
func (r *Run) reviewLots(ctx context.Context) error {
	var broken []*lot
	var asked []sending.Dropped
	for _, l := range slices.Clone(r.lots.open) {
		switch {
		case slices.ContainsFunc(l.rows, func(row *Row) bool { return hasLeft(row) && !row.isFinal }): // Its other rows may have been looked up at another block.
		case !slices.ContainsFunc(l.rows, func(row *Row) bool { return !hasLeft(row) }):
			r.forgetLots(l)
		case !l.canGoAgain():
			if half := len(l.rows) / 2; l.isTooLarge {
				r.lots.mostRows = min(cmp.Or(r.lots.mostRows, half), half)
			}
			broken, asked = append(broken, l), append(asked, sending.DroppedBatch(l.Payer.Address, l.Orders, time.Now()))
		}
	}
	var answers []sending.Fills
	err := r.patiently(ctx, func() (err error) {
		answers, err = r.Bridge.FillsOf(ctx, asked...)
		for i := 0; err == nil && i < len(answers); i++ {
			err = answers[i].Undecided
		}
		return err
	})
	for i := 0; err == nil && i < len(broken); i++ {
		if err = r.look(ctx, broken[i].rows); err == nil { // Its deposit may have come meanwhile.
			r.decide(broken[i], answers[i])
		}
	}
	return err
}

func (r *Run) decide(l *lot, fills sending.Fills) {
	if slices.ContainsFunc(l.rows, func(row *Row) bool { return hasLeft(row) && !row.isFinal }) {
		return
	} else if len(fills.ByRef) == 0 {
		r.forgetLots(l)
		return
	}
	for _, row := range l.rows {
		if fill, isFilled := fills.ByRef[client.Text(row.Reference).Ref()]; isFilled && !hasLeft(row) {
			row.setAside(fmt.Sprintf("a filler has paid its recipient %s in transaction %s, and a reorg then dropped its deposit; do not pay it again, "+
				"and to repay that filler run the rows in %s as they were, with --fast and the key of %s", fill.Received, fill.Tx, l.path, l.Payer.Address))
		}
	}
	r.lots.release(l)
}

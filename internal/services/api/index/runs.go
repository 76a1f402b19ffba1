package index

import (
	"database/sql"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Entries are stored in runs. A run is one row that holds consecutive entries of one transaction and lane, under the key and the
// number of its last entry. Version 1 had a row for each entry, which is read as a run of one.

const (
	maxRun = 64
	// fullRunBytes lets three runs share a page of SQLite, and keeps PostgreSQL from moving one out of its row.
	fullRunBytes = 1_200
)

// table is one of the three tables of runs.
type table int

const (
	sentTable     table = iota
	orphanedTable       // what a reorg took away, if its transaction has sent nothing since
	consumedTable
)

func (t table) String() string { return [...]string{"@sent", "@orphaned", "@consumed"}[t] }

// entry is a Sent, or a Consumed in the fields that it shares with one.
type entry struct {
	Sent
	outcome protocol.Outcome
	refund  uint64
	takers  Takers
	table   table
	run     runKey // of the row that has it
}

type runKey struct {
	pos  Pos // of the last entry
	size uint8
}

func (e *entry) consumed() Consumed { return Consumed{e.Item, e.outcome, e.refund, e.takers} }

// isListed reports whether lists and the stream show the entry as sent. A refund is shown within its deposit.
func (e *entry) isListed() bool { return e.table != consumedTable && e.Kind != protocol.Refund }

var errDamaged = errors.New("the index is damaged; rebuild it as docs/running-the-api.md says")

const runColumns = "pos, tx, time, lane, number, size, body"

var insertRuns = forEachTable(func(of table) insertion { return prepareInsertion(of.String(), runColumns+", side", "") })

func forEachTable[T any](build func(table) T) [3]T {
	return [...]T{build(sentTable), build(orphanedTable), build(consumedTable)}
}

// addEntries stores count entries, which at returns in the ledger's order, and makes them searchable.
func (t *session) addEntries(into table, count int, at func(int) entry) error {
	var rows [][]any
	var run []entry
	var body []byte
	endRun := func() {
		if len(run) > 0 {
			last := &run[len(run)-1]
			rows = append(rows, []any{
				int64(last.Pos), last.Tx.Bytes(), int64(last.Time), int64(last.Lane), int64(last.Number), int64(len(run)), body, int64(last.Pos.Side()),
			})
			t.unposted = appendPostings(t.unposted, run)
		}
		run, body = run[:0], nil
	}
	var before entry
	for i := range count {
		e := at(i)
		e.table = into
		follows := e.Place == Place{before.Pos + 1, before.Tx, before.Time} && e.Lane == before.Lane && e.Number == before.Number+1
		if !follows || len(run) == maxRun || len(body) >= fullRunBytes {
			endRun()
			before = entry{}
		}
		run, body = append(run, e), e.pack(body, &before)
		before = e
	}
	endRun()
	if err := insertAll(t, insertRuns[into], rows, func(row *[]any) []any { return *row }); err != nil || len(t.unposted) < maxUnposted {
		return err
	}
	return t.post()
}

// selectRuns begins a query that session.entries can read.
func selectRuns(from table) string {
	return fmt.Sprintf("SELECT %d, %s FROM %s WHERE ", from, runColumns, from)
}

func selectVersion1Runs(from table) string {
	rest := "previous, ahead, ref, 0, 0"
	if from == consumedTable {
		rest = "0, 0, NULL, outcome, refund"
	}
	return fmt.Sprintf("SELECT %d, pos, tx, time, lane, number, kind, sender, recipient, amount, detail, %s FROM %s WHERE ", from, rest, from)
}

func prepareRuns(from table, conditions string) statement {
	return prepareBoth(selectRuns(from)+conditions, selectVersion1Runs(from)+conditions)
}

// entries runs a query of runs, and returns those of their entries that keep accepts. The argument of keep does not outlast the call.
func (t *session) entries(query statement, keep func(*entry) bool, args ...any) (kept []*entry, _ error) {
	scan := new(runRow).scan
	if t.isVersion1 {
		scan = scanVersion1Run
	}
	var room []entry
	err := t.each(query, args, func(rows *sql.Rows) error {
		return scan(rows, func(e *entry) {
			if keep(e) {
				if len(room) == 0 { // One allocation holds as many again as have been kept.
					room = make([]entry, min(len(kept)+1, maxRun/2))
				}
				room[0] = *e
				kept, room = append(kept, &room[0]), room[1:]
			}
		})
	})
	if err != nil {
		return nil, err
	}
	return kept, nil
}

// runRow is where a query's rows are read to, one after another.
type runRow struct {
	table, pos, time, lane, number, size integer
	tx, body                             sql.RawBytes
	entry                                entry
}

// integer is scanned without the detour through text that database/sql takes for an int64.
type integer int64

func (i *integer) Scan(value any) error {
	number, isInteger := value.(int64)
	if *i = integer(number); !isInteger {
		return errDamaged
	}
	return nil
}

func (row *runRow) scan(rows *sql.Rows, visit func(*entry)) error {
	if err := rows.Scan(&row.table, &row.pos, &row.tx, &row.time, &row.lane, &row.number, &row.size, &row.body); err != nil {
		return err
	}
	e, r := &row.entry, unpacker{rest: row.body}
	*e = entry{table: table(row.table), run: runKey{Pos(row.pos), uint8(row.size)}}
	e.Place, e.Lane, e.Number = Place{Pos(row.pos - row.size), common.BytesToHash(row.tx), uint64(row.time)}, int(row.lane), uint64(row.number-row.size)
	for range row.size {
		e.unpack(&r)
		visit(e)
	}
	if r.isShort || len(r.rest) > 0 {
		return errDamaged
	}
	return nil
}

func scanVersion1Run(rows *sql.Rows, visit func(*entry)) error {
	var e entry
	var ahead int64
	var ref []byte
	err := rows.Scan(&e.table, &e.Pos, &e.Tx, &e.Time, &e.Lane, &e.Number, &e.Kind, &e.Sender, &e.Recipient, &e.Amount, &e.Detail,
		&e.Previous, &ahead, &ref, &e.outcome, &e.refund)
	e.Owner, e.Ahead, e.Ref = e.Sender, protocol.Amount(ahead), common.BytesToHash(ref)
	visit(&e)
	return err
}

var selectAfter = forEachTable(func(of table) statement { return prepareRuns(of, "pos > $1 AND pos < $2 ORDER BY pos LIMIT $3") })

// entriesAfter returns the first entries after a key that keep accepts, up to the start of a block.
func (t *session) entriesAfter(from table, after, end Pos, limit int, keep func(*entry) bool) (all []*entry, _ error) {
	const mostRuns = 256
	for runs := limit/16 + 1; len(all) < limit; runs = min(4*runs, mostRuns) {
		room, seen := limit-len(all), 0
		some, err := t.entries(selectAfter[from], func(e *entry) bool {
			if seen++; e.Pos <= after || room == 0 {
				return false
			}
			after = e.Pos
			isKept := keep(e)
			if isKept {
				room--
			}
			return isKept
		}, int64(after), int64(end), int64(runs))
		if all = append(all, some...); err != nil || seen < runs {
			return all, err
		}
	}
	return all, nil
}

func everyEntry(*entry) bool { return true }

func prepareNumbered(from table) statement {
	const inLane = "side = $1 AND lane = $2 AND number >= $3 AND "
	return prepareBoth(
		selectRuns(from)+inLane+fmt.Sprint("number - size < $4 AND number < $4 + ", maxRun), selectVersion1Runs(from)+inLane+"number <= $4")
}

var selectNumbered = map[table]statement{sentTable: prepareNumbered(sentTable), consumedTable: prepareNumbered(consumedTable)}

// numbered returns a lane's entries with the numbers from first to last, each at its distance from first, or nil there. An inbox
// takes a number again after a repair, and then the last time counts.
func (t *session) numbered(from table, side protocol.Side, lane int, first, last uint64, before Pos) ([]*entry, error) {
	entries, err := t.entries(selectNumbered[from], func(e *entry) bool { return first <= e.Number && e.Number <= last && e.Pos < before },
		int64(side), int64(lane), int64(first), int64(last))
	slots := make([]*entry, last-first+1)
	for _, e := range entries {
		if slot := &slots[e.Number-first]; *slot == nil || (*slot).Pos < e.Pos {
			*slot = e
		}
	}
	return slots, err
}

// window is windowSize consecutive numbers of a lane. A snapshot reads all of them once it has been asked for a second.
type window struct {
	table table
	side  protocol.Side
	lane  int
	first uint64
}

const windowSize, askedBeforeWindow = 64, 1

type windowState struct {
	asked   int
	entries []*entry
}

// maxNumber is more than any log can name.
const maxNumber = 1 << 62

// byNumber returns the entry that a table last had under a number, or nil.
func (s *Snapshot) byNumber(from table, side protocol.Side, lane int, number uint64) (_ *entry, err error) {
	if number > maxNumber {
		return nil, nil
	}
	key := window{from, side, lane, number - number%windowSize}
	state := s.windows[key]
	if state.entries != nil {
		return state.entries[number-key.first], nil
	}
	if state.asked++; state.asked <= askedBeforeWindow {
		s.windows[key] = state
		one, err := s.numbered(from, side, lane, number, number, endOf(side))
		return one[0], err
	}
	if state.entries, err = s.numbered(from, side, lane, key.first, key.first+windowSize-1, endOf(side)); err != nil {
		return nil, err
	}
	s.windows[key] = state
	return state.entries[number-key.first], nil
}

func (s *Snapshot) sent(side protocol.Side, lane int, number uint64) (*Sent, error) {
	e, err := s.byNumber(sentTable, side, lane, number)
	if e == nil {
		return nil, err
	}
	return &e.Sent, nil
}

// consumed returns what an inbox last took under a number, or nil.
func (s *Snapshot) consumed(side protocol.Side, lane int, number uint64) (*Consumed, error) {
	e, err := s.byNumber(consumedTable, side, lane, number)
	if e == nil {
		return nil, err
	}
	return new(e.consumed()), nil
}

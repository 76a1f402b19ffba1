package api

import (
	"database/sql"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/chain/version1/version1test"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// testdata/version1 has the databases that version 1 wrote of the stories in this file, and the events that it sent.
// A story gives the same blocks every time.

var version1Binary = flag.String("version1", "", "a trestle built from commit 9d57691, with which to write testdata/version1 again")

var dave, refused = common.Address{0xda}, common.Address{0xee}

type oldBridge struct {
	*version1test.World
	t *testing.T
	// txs has the transaction that sent each amount.
	txs     map[protocol.Amount]common.Hash
	payment common.Hash // of dave's debt
}

func newOldBridge(t *testing.T) *oldBridge {
	o := &oldBridge{World: version1test.New(t, alice), t: t, txs: map[protocol.Amount]common.Hash{}}
	for _, side := range protocol.Sides {
		o.executeOld(side, bridge.Endpoint.PackSetConfirmations([3]uint32{2, 3, 4}))
	}
	return o
}

func (o *oldBridge) executeOld(side protocol.Side, call []byte) {
	ledger, end := o.Source(side.Outbound()), o.Old.End(side).Bridge
	governance := must.Get(bridge.View(o.t.Context(), ledger, end, ledger.Tip().Hash, bridge.Endpoint.PackGovernance(), bridge.Endpoint.UnpackGovernance))
	o.Must(ledger.Mine(evmtest.Tx{From: audittest.Admin, To: governance, Data: bridge.Governance.PackSchedule(end, call)}))
	o.CallOld(side, audittest.Admin, call)
}

func (o *oldBridge) send(direction protocol.Direction, to common.Address, dollars protocol.Amount) {
	ref := crypto.Keccak256Hash(fmt.Append(nil, "invoice-", uint64(dollars)))
	o.txs[dollars] = o.SendOld(direction, alice, version1.Payment{To: to, Amount: dollars * protocol.Unit, Ref: ref})
}

func (o *oldBridge) pass(blocks int) {
	o.Ashgrove.Pass(blocks)
	o.Brindle.Pass(blocks)
}

// begin leaves a deposit of 100 minted, and one of 7 on its way.
func (o *oldBridge) begin() *oldBridge {
	o.send(protocol.Deposits, alice, 100)
	o.pass(1)
	o.RelayOld()
	o.pass(4)
	o.send(protocol.Deposits, bob, 7)
	return o
}

// drain follows begin. It leaves carol owed 3 and 4, and has just paid dave his 5. Brindle has handed over, and has a new burn of 9.
func (o *oldBridge) drain() *oldBridge {
	o.Issue(audittest.Dollar.PackBlacklist(carol))
	o.Issue(audittest.Dollar.PackBlacklist(dave))
	o.CallOld(protocol.Brindle, audittest.Admin, bridge.Mint.PackSetRefused(refused, true))
	o.send(protocol.Deposits, refused, 8)
	for i, to := range []common.Address{carol, carol, dave, bob} {
		o.send(protocol.Payouts, to, protocol.Amount(3+i))
	}
	o.Close()
	for range 2 {
		o.RelayOld()
		o.pass(4)
	}
	o.HandOverOld(protocol.Brindle)
	o.Send(protocol.Payouts, alice, carol, 9*protocol.Unit)
	o.Brindle.Pass(2 * listEvery)
	o.Issue(audittest.Dollar.PackUnBlacklist(dave))
	o.payment = o.CallOld(protocol.Ashgrove, bob, bridge.Endpoint.PackPayDebt(dave))
	return o
}

// voidSecond sends deposits of 1, 2 and 3, of which a repair voids the second.
func (o *oldBridge) voidSecond() *oldBridge {
	plan := bindings.IInboxRepair{Voids: []bindings.IInboxVoidWord{{Bits: common.Hash{31: 1 << 2}.Big()}}}
	for lane := range protocol.Lanes {
		o.send(protocol.Deposits, bob, protocol.Amount(lane+1))
		for side, direction := range protocol.Directions {
			origin := bindings.Position{Hash: o.Old.Leg(direction).Origin()[lane].Hash}
			plan.Basis[side].Sent[lane], plan.Basis[side].Consumed[lane] = origin, origin
		}
		plan.Cursors, plan.Values[lane] = plan.Basis[protocol.Ashgrove].Sent, common.Big0
		plan.Found[lane] = plan.Cursors[lane].Hash
	}
	o.CallOld(protocol.Brindle, audittest.Admin, bridge.Endpoint.PackPause())
	o.executeOld(protocol.Brindle, bridge.Inbox.PackRepair(plan))
	o.pass(4)
	return o
}

func openDatabase(location string) (db *sql.DB, engine string) {
	if database.IsPostgres(location) {
		return must.Get(sql.Open("pgx", location)), "postgres"
	}
	return must.Get(sql.Open("sqlite", location)), "sqlite"
}

func fixturePath(name string) string { return filepath.Join("testdata", "version1", name) }

// restore fills an empty database with what version 1 wrote.
func (o *oldBridge) restore(story, location string) string {
	db, engine := openDatabase(location)
	defer db.Close()
	_, err := db.ExecContext(o.t.Context(), string(must.Get(os.ReadFile(fixturePath(story+"."+engine+".sql")))))
	o.Must(err)
	return location
}

func (o *oldBridge) replicaOn(location string) *replica {
	r := newReplica(o.t, o.World.World, func(config *Config) { config.Database = location })
	r.index()
	return r
}

func oldEvents(name string) (events []Event) {
	for line := range strings.Lines(string(must.Get(os.ReadFile(fixturePath(name + ".jsonl"))))) {
		events = append(events, Event{})
		must.Do(json.Unmarshal([]byte(line), &events[len(events)-1]))
	}
	return events
}

func TestWriteTheFixturesOfVersion1(t *testing.T) {
	if *version1Binary == "" {
		t.Skip("it needs -version1")
	}
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		o, location, to := newOldBridge(t).begin(), fresh(), newReceiver(t)
		down := httptest.NewServer(http.NotFoundHandler())
		defer down.Close()
		o.runVersion1(location, to, to.hook.URL)
		o.dump("begun", location)
		writeEvents("begun", to)
		o.drain().runVersion1(location, to, down.URL)
		o.dump("drained", location)
		o.pass(4)
		o.runVersion1(location, to, to.hook.URL)
		writeEvents("drained", to)

		o, location = newOldBridge(t).voidSecond(), fresh()
		o.runVersion1(location, to, down.URL)
		o.dump("repaired", location)
	})
}

// runVersion1 runs the old API until it has indexed both ledgers, and has told the receiver if url is its own.
func (o *oldBridge) runVersion1(location string, to *receiver, url string) {
	folder, store := o.t.TempDir(), fmt.Sprintf("database = %q", location)
	if !database.IsPostgres(location) {
		store = fmt.Sprintf("data_dir = %q", filepath.Dir(location))
	}
	config := fmt.Appendf(nil, "deployment = 'old.toml'\nlisten = '127.0.0.1:0'\nsigners = [%q]\n%s\n[ops]\nlisten = '127.0.0.1:0'\n", o.Ashgrove.Serve(o.t, o.Ashgrove), store)
	config = fmt.Appendf(config, "[[webhook]]\nname = %q\nurl = %q\nsecret_file = %q\n", to.hook.Name, url, to.hook.SecretFile)
	var file []byte
	for _, side := range protocol.Sides {
		end, ledger := o.Old.End(side), o.Source(side.Outbound())
		config = fmt.Appendf(config, "[%s]\nurls = [%q]\nmax_head_age = '100000h'\n", side, ledger.Serve(o.t, ledger))
		file = fmt.Appendf(file, "[%s]\nchain_id = %d\nbridge = '%s'\ntoken = '%s'\ndeployed_at = %d\n", side, end.ChainID, end.Bridge, end.Token, end.DeployedAt)
	}
	o.Must(os.WriteFile(filepath.Join(folder, "api.toml"), config, 0o600))
	o.Must(os.WriteFile(filepath.Join(folder, "old.toml"), file, 0o600))
	old := exec.CommandContext(o.t.Context(), *version1Binary, "api", "--config", filepath.Join(folder, "api.toml"))
	old.Stderr = o.t.Output()
	o.Must(old.Start())

	db, _ := openDatabase(location)
	defer db.Close()
	for _, tip := range []*evmtest.Block{o.Ashgrove.Tip(), o.Brindle.Tip()} {
		query, argument := "SELECT 1 FROM marks WHERE hash = $1", any(tip.Hash[:])
		if url == to.hook.URL {
			query, argument = "SELECT 1 FROM settings WHERE value LIKE $1", fmt.Sprintf("%%%d.10.%%%x%%", tip.Number, tip.Hash[:])
		}
		for deadline := time.Now().Add(time.Minute); db.QueryRowContext(o.t.Context(), query, argument).Scan(new(int)) != nil; time.Sleep(time.Second) {
			if time.Now().After(deadline) {
				o.t.Fatal("version 1 has not caught up")
			}
		}
	}
	o.Must(old.Process.Signal(syscall.SIGTERM))
	o.Must(old.Wait())
}

// dump writes a database with the engine's own tool. One story is enough for PostgreSQL.
func (o *oldBridge) dump(story, location string) {
	tool, name := exec.CommandContext(o.t.Context(), "sqlite3", location, ".dump"), story+".sqlite.sql"
	if database.IsPostgres(location) {
		if story != "drained" {
			return
		}
		tool, name = exec.CommandContext(o.t.Context(), "pg_dump", "--inserts", "--no-owner", location), story+".postgres.sql"
	}
	noise := regexp.MustCompile(`(?m)^(--.*|\\.*|SET .*|SELECT pg_catalog.*|)\n`)
	o.Must(os.WriteFile(fixturePath(name), noise.ReplaceAll(must.Get(tool.Output()), nil), 0o600))
}

func writeEvents(name string, to *receiver) {
	var lines []string
	for _, event := range to.standing() {
		lines = append(lines, string(must.Get(json.Marshal(event)))+"\n")
	}
	slices.Sort(lines)
	must.Do(os.WriteFile(fixturePath(name+".jsonl"), []byte(strings.Join(lines, "")), 0o600))
}

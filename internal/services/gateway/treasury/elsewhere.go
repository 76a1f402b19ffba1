package treasury

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const (
	// A payroll looks for other payers just before it offers a row. Its look stands for this long, which outlasts the wait for a batch.
	payrollLookLasts = 15 * time.Second
	// lookLag is how far a search goes back before the look that it follows, whose nodes may have lagged.
	lookLag = time.Minute
	// findingLasts gives a row the time to come up again after its search.
	findingLasts = 30 * time.Second
	// searchRecheck is how soon a row is judged again during its search.
	searchRecheck = 2 * time.Second
)

var (
	forSearch = payments.Reason{
		Code:    store.LedgerBusy,
		Message: "It is a payroll's row, and the gateway is searching the ledgers in case another account has paid it while it waited.",
	}
	forFailedSearch = payments.Reason{
		Code:    string(client.Unreadable),
		Message: "It is a payroll's row, and the nodes do not show whether another account has paid it while it waited. The gateway's log says why.",
	}
)

// payerSearch finds out whether other accounts have paid the rows of payrolls that have waited. It works beside the plans, which never wait for it.
//
// SECURITY: references are per payer, and no ledger shows this queue. So whoever runs the file on another machine takes its rows for unpaid.
type payerSearch struct {
	config Config
	side   protocol.Side
	wake   service.Wake

	mu       sync.Mutex
	wanted   map[int64]store.Payment // by Seq, until their search has ended
	findings map[int64]finding
}

// sought is what another account's transfer must share with a row.
type sought struct {
	ref    common.Hash
	to     common.Address
	amount protocol.Amount
}

// finding has no reason if the row may be sent.
type finding struct {
	reason payments.Reason
	at     time.Time
}

func (f finding) isStale() bool { return time.Since(f.at) > findingLasts }

func newPayerSearch(config Config, side protocol.Side) *payerSearch {
	return &payerSearch{config: config, side: side, wake: service.NewWake(), wanted: map[int64]store.Payment{}, findings: map[int64]finding{}}
}

func needsSearch(p *store.Payment) bool {
	return p.Request.LedgerReference != "" && (p.CameLate || time.Since(p.Created) >= payrollLookLasts) && strings.HasPrefix(p.Key, p.Request.PayrollKey())
}

// verdicts returns, by their places, those on the payable rows that must not be sent now. It has those searched for that need it.
func (s *payerSearch) verdicts(queued []store.Payment, checked []client.Verdict) map[int]store.Verdict {
	s.mu.Lock()
	defer s.mu.Unlock()
	verdicts := map[int]store.Verdict{}
	for i := range queued {
		p := &queued[i]
		if checked[i].Err != nil || !needsSearch(p) {
			continue
		}
		switch found := s.findings[p.Seq]; {
		case found.isStale():
			s.wanted[p.Seq], verdicts[i] = *p, store.Verdict{Seq: p.Seq, Reason: forSearch, Until: time.Now().Add(searchRecheck)}
			s.wake.Poke()
		case found.reason.Code == payments.PaidElsewhere:
			verdicts[i] = store.Verdict{Seq: p.Seq, Reason: found.reason}
		case found.reason.Code != "":
			verdicts[i] = store.Verdict{Seq: p.Seq, Reason: found.reason, Until: deferral(p)}
		}
	}
	return verdicts
}

// run searches until ctx ends.
func (s *payerSearch) run(ctx context.Context) {
	service.Loop(ctx, s.config.Log.With("task", "search for other payers", "ledger", s.side.Title()), s.wake, findingLasts, s.step)
}

func (s *payerSearch) step(ctx context.Context) error {
	s.mu.Lock()
	maps.DeleteFunc(s.findings, func(_ int64, f finding) bool { return f.isStale() })
	rows := maps.Clone(s.wanted)
	s.mu.Unlock()
	if len(rows) == 0 {
		return nil
	}
	began := time.Now()
	since, seqs := began, make(map[sought][]int64, len(rows))
	for _, p := range rows {
		row := sought{client.Text(p.Request.LedgerReference).Ref(), p.Request.Recipient, p.Request.Amount}
		if seqs[row] = append(seqs[row], p.Seq); p.CameLate { // Nothing says when its payroll looked.
			since = time.Unix(0, 0)
		} else if p.Created.Before(since) {
			since = p.Created
		}
	}
	reasons := map[int64]payments.Reason{}
	err := s.search(ctx, seqs, since, reasons)
	if err == nil && time.Since(began) > payrollLookLasts {
		err = s.search(ctx, seqs, began, reasons)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for seq := range rows {
		if err != nil && reasons[seq].Code == "" {
			reasons[seq] = forFailedSearch
		}
		s.findings[seq] = finding{reasons[seq], time.Now()}
		delete(s.wanted, seq)
	}
	return err
}

// search adds a reason for each row that a transfer has made since a time.
func (s *payerSearch) search(ctx context.Context, seqs map[sought][]int64, since time.Time, reasons map[int64]payments.Reason) error {
	for _, direction := range protocol.Directions {
		found, err := s.config.Client.SentSince(ctx, direction, since.Add(-lookLag), func(ref common.Hash, paid client.Payment) bool {
			return len(seqs[sought{ref, paid.To, paid.Amount}]) > 0
		})
		if err != nil {
			return err
		}
		for _, sent := range found {
			// SECURITY: it need not be final. A transaction that a reorg drops can run again, so the row must not be sent then either.
			message := fmt.Sprintf("%s has sent the same payment in transaction %s, which may not be final. "+
				"To learn whether the row is paid, run the payroll again with --earlier-payer %[1]s", sent.From, sent.Tx)
			reason := payments.Reason{Code: payments.PaidElsewhere, Message: message}
			if sent.From == s.config.Key.Address() && direction == s.side.Outbound() { // The next check finds it by its reference.
				reason = forChain
			}
			for _, seq := range seqs[sought{sent.Ref, sent.To, sent.Amount}] {
				reasons[seq] = reason
			}
		}
	}
	return nil
}

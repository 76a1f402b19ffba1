package intake

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/httpapi"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestAStatementThatCannotBeMadeIsRefusedWithItsCause(t *testing.T) {
	f := newFixture(t, func(o *Options) {
		r := o.Routes[0]
		r.Books = &statement.Books{Store: r.Store, Accounts: []common.Address{r.Treasury}}
	})
	must.NoError(t, errors.Join(f.Store.SaveHoldings(t.Context(), protocol.Brindle, 1, store.Holdings{}), f.Store.PruneBooks(t.Context(), -time.Second-time.Hour)))
	for _, path := range []string{"GET /v1/statement", "GET /v1/statement/lines.csv", "GET /v1/statement/lines.json"} {
		for query, want := range map[string]payments.Error{
			"?from=2999-01-01":               {Code: payments.InvalidRequest, Field: "to"},
			"?from=01/02/2027&to=2999-01-01": {Code: payments.InvalidRequest, Field: "from"},
			"?from=2999-01-01&to=2999-01-01": {Code: payments.InvalidRequest, Field: "to"},
			"?from=2999-01-01&to=2999-01-02": {Code: payments.NotBooked},
			"?from=2001-01-01&to=2999-01-01": {Code: payments.PeriodPruned},
		} {
			f.wantRefusal(path+query, f.send("reader", path+query, "", ""), want.Code, want.Field)
		}
		f.wantRefusal(path, f.send("payer", path+"?from=2999-01-01&to=2999-01-02", "", ""), payments.Forbidden, "")
	}
}

func TestAnExportThatFailsHalfWayDoesNotPassForWhole(t *testing.T) {
	broken := httpapi.Download("statement.csv", "text/csv", slog.New(slog.DiscardHandler), func(_ context.Context, w io.Writer) error {
		_, err := w.Write(make([]byte, 1<<20))
		return errors.Join(err, store.ErrNotFound)
	})
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { broken(humago.NewContext(nil, r, w)) }))
	lines := must.Get(newFixture(t).as("reader", url).StatementLines(t.Context(), transfer.Period{}, payments.CSV))
	defer lines.Close()
	if read, err := io.Copy(io.Discard, lines); read == 0 || err == nil {
		t.Errorf("it read %d bytes, and then got %v", read, err)
	}
}

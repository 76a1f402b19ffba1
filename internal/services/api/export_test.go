package api

import (
	"encoding/csv"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func (r *replica) exported(path string) (rows []map[string]string) {
	r.t.Helper()
	reply := r.request(path)
	lines, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(reply.Body.String(), "\ufeff"))).ReadAll()
	if reply.Code != http.StatusOK || err != nil {
		r.t.Fatalf("%s: %d %.300s, %v", path, reply.Code, reply.Body, err)
	}
	for _, line := range lines[1:] {
		row := map[string]string{}
		for i, cell := range line {
			row[lines[0][i]] = cell
		}
		rows = append(rows, row)
	}
	return rows
}

// depositTwoReads sends more deposits than an export reads at once.
func (r *replica) depositTwoReads(firstRef common.Hash) {
	group := bindings.Group{FirstRef: firstRef}
	for range rowsPerRead + 5 {
		group.Payments = protocol.AppendPayment(group.Payments, bob, protocol.Unit)
	}
	r.Must(r.Ashgrove.Mine(evmtest.Tx{From: alice, To: r.contracts.Ashgrove.Bridge, Data: bridge.Endpoint.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{group}})}))
}

func TestAnExportHasEachTransferOnceAndKeepsASeriesAsText(t *testing.T) {
	eachDatabase(t, func(t *testing.T, r *replica) {
		r.parkBurn(3)
		r.depositTwoReads(r.numbered("-1E5", 1))
		batch := r.Ashgrove.Tip().Hash.Hex()
		r.index()
		for _, path := range []string{"/v1/transfers.csv?direction=deposits", "/v1/transactions/" + batch + "/transfers.csv"} {
			rows, ids := r.exported(path), map[string]bool{}
			for _, row := range rows {
				if ids[row["id"]] = true; row["series"] != "'-1E5" || row["id"] != "deposits/0/"+row["number"] || row["amount"] != "1" || row["fee_wei"] != "0" || row["source_tx"] != batch {
					t.Fatalf("%s has the row %v", path, row)
				}
			}
			if len(rows) != rowsPerRead+5 || len(ids) != len(rows) {
				t.Errorf("%s has %d transfers in %d rows", path, len(ids), len(rows))
			}
		}
		if rows := r.exported("/v1/transfers.csv?stage=owed"); len(rows) != 1 || rows[0]["owed"] != "3" || rows[0]["destination_tx"] == "" {
			t.Errorf("the debts are %v", rows)
		}
	})
}

// onFlush acts each time that a reply has been flushed.
type onFlush struct {
	http.ResponseWriter
	act func()
}

func (o onFlush) Flush() {
	o.ResponseWriter.(http.Flusher).Flush()
	o.act()
}

func TestAnExportThatCannotBeFinishedDoesNotPassForWhole(t *testing.T) {
	r := startReplica(t)
	r.depositTwoReads(common.Hash{})
	r.index()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		r.handler.ServeHTTP(onFlush{w, func() { r.clock.Add(1e6) }}, request) // The replica is then behind.
	}))
	defer server.Close()
	response, err := http.Get(server.URL + "/v1/transfers.csv")
	r.Must(err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err == nil || strings.Count(string(body), "\n") != 1+rowsPerRead {
		t.Errorf("the export ended after %d lines with %v", strings.Count(string(body), "\n"), err)
	}
}

// Such a reply ends by closing the connection, whether or not it is whole. It is how nginx asks, unless it is told otherwise.
func TestAnExportOverHTTP10IsRefused(t *testing.T) {
	r := startReplica(t)
	r.index()
	request, reply := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/transfers.csv", nil), httptest.NewRecorder()
	request.Proto, request.ProtoMinor = "HTTP/1.0", 0
	if r.handler.ServeHTTP(reply, request); reply.Code != http.StatusHTTPVersionNotSupported || !strings.Contains(reply.Body.String(), "proxy_http_version") {
		t.Errorf("the answer is %d %s", reply.Code, reply.Body)
	}
}

func TestAnUnknownTransactionIsNotExportedAsAnEmptyOne(t *testing.T) {
	r := startReplica(t)
	r.index()
	r.refuses("/v1/transactions/"+common.Hash{1}.Hex()+"/transfers.csv", http.StatusNotFound, "up to")
}

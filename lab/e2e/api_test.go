package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Payments go on while each replica in turn suffers each fault. From the moment that a payment is in a block, no replica may
// deny it to a caller that passes that block as min_block. A stream that fails over must announce every end, and in the end both replicas must agree with the ledgers.
func TestReplicasUnderFaults(t *testing.T) {
	d := &apiDrill{world: start(t, network.Options{Linked: true, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1, APIs: 2}})}
	n, ctx := d.net, t.Context()
	d.urls = network.URLs(n.WithRole(network.API))
	listening := make(chan struct{})
	d.background(func(ctx context.Context) { d.listen(ctx, sync.OnceFunc(func() { close(listening) })) })
	<-listening

	snapshot := filepath.Join(t.TempDir(), "old")
	d.must(n.Process("api-1").Snapshot(snapshot))
	for i, fault := range []func(name string) (func() error, error){
		func(name string) (func() error, error) { return n.Process(name).Kill(), nil },
		func(name string) (func() error, error) { return n.Process(name).Freeze(), nil },
		func(name string) (func() error, error) {
			heal := n.Cut(name)
			return func() error { heal(); return nil }, nil
		},
		func(name string) (func() error, error) { return n.Process(name).Wipe() },
		func(name string) (func() error, error) { return n.Process(name).Rewind(snapshot) },
	} {
		release, err := fault(fmt.Sprint("api-", 1+i%2))
		d.must(err)
		d.payAndWatch(ctx)
		d.payAndWatch(ctx)
		d.must(release())
		d.payAndWatch(ctx)
	}
	for _, tx := range d.paid {
		networktest.Eventually(t, func() error { return d.checkEnd(ctx, tx) })
	}
}

type apiDrill struct {
	*world
	urls   []string
	paid   []common.Hash
	finals sync.Map
}

func get(ctx context.Context, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return http.DefaultClient.Do(request)
}

func getPage(ctx context.Context, url string) (page api.TransferPage, status int) {
	response, err := get(ctx, url)
	if err != nil {
		return page, 0
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(&page) != nil {
		return page, 0
	}
	return page, response.StatusCode
}

// payAndWatch gets a deposit into a block, and from then on asks each replica for it until that one has it.
func (d *apiDrill) payAndWatch(ctx context.Context) {
	reference := fmt.Sprint("payment-", len(d.paid))
	tx := d.send(d.alice, client.Deposit(common.Address{7}, 5*dollar, reference))
	d.paid = append(d.paid, tx)
	var least transfer.MinBlock
	networktest.Eventually(d.t, func() error {
		transfers, err := d.Status(ctx, tx)
		if err == nil && transfers[0].Stage == transfer.Pending {
			err = fmt.Errorf("%s is pending", tx)
		}
		if err == nil {
			least = transfer.MinBlockOn(protocol.Ashgrove, transfers[0].Source.Block)
		}
		return err
	})
	for _, url := range d.urls {
		for _, path := range []string{"/v1/transactions/" + tx.Hex() + "?", "/v1/transfers?ref=" + reference + "&"} {
			path += "min_block=" + least.String()
			d.background(func(ctx context.Context) {
				page, status := getPage(ctx, url+path)
				for (status == 0 || status == http.StatusServiceUnavailable) && service.Sleep(ctx, 100*time.Millisecond) {
					page, status = getPage(ctx, url+path)
				}
				if ctx.Err() == nil && (len(page.Transfers) != 1 || page.Transfers[0].ID == "") {
					d.t.Errorf("%s denied a transfer that is in a block: %d %+v", url+path, status, page)
				}
			})
		}
	}
}

// listen follows the stream, going to the other replica whenever it ends.
func (d *apiDrill) listen(ctx context.Context, started func()) {
	for turn, query := 0, ""; service.Sleep(ctx, 50*time.Millisecond); turn++ {
		response, err := get(ctx, d.urls[turn%2]+"/v1/events"+query)
		if err != nil {
			continue
		}
		var id string
		var event api.Event
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			switch field, value, _ := strings.Cut(lines.Text(), ": "); {
			case field == "id":
				id = value
			case field == "data" && json.Unmarshal([]byte(value), &event) == nil && event.Type == "final":
				d.finals.Store(event.Transfer.Source.Hash, true)
			case field == "": // A message counts once it is whole.
				query = "?after=" + id
				started()
			}
		}
		response.Body.Close()
	}
}

func (d *apiDrill) checkEnd(ctx context.Context, tx common.Hash) error {
	if _, announced := d.finals.Load(tx); !announced {
		return fmt.Errorf("the stream has not announced the end of %s", tx)
	}
	truth, err := d.Status(ctx, tx)
	if err != nil {
		return err
	}
	for _, url := range d.urls {
		page, status := getPage(ctx, url+"/v1/transactions/"+tx.Hex())
		if status != http.StatusOK {
			return fmt.Errorf("%s answers %d", url, status)
		}
		if got, want := page.Transfers[0], truth[0]; !got.Final || got.Stage != want.Stage || got.ID != want.ID.String() || got.Destination.Hash != want.Destination.Hash {
			return fmt.Errorf("%s says %+v, and the ledgers %+v", url, got, want)
		}
	}
	return nil
}

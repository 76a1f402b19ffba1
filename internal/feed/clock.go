package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

// pastAll returns a total beyond any checkpoint's. It differs each time, so that no cache can answer for a signer.
func pastAll() uint64 { return math.MaxInt64 - uint64(rand.Uint32()) }

// Time returns the time by the clock of the signer at baseURL, which is the date of a page of its feed.
func (r Reader) Time(ctx context.Context, baseURL string) (time.Time, error) {
	emptyPage := fmt.Sprintf("%s%s?after=%d", strings.TrimSuffix(baseURL, "/"), protocol.FeedPath(protocol.Deposits), pastAll())
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, emptyPage, nil)
	if err != nil {
		return time.Time{}, err
	}
	response, err := cmp.Or(r.client, defaultClient).Do(request)
	if err != nil {
		return time.Time{}, truncatedError{err}
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK { // It may be a proxy's, on this very machine.
		return time.Time{}, fmt.Errorf("the feed answered %d", response.StatusCode)
	}
	if strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") { // So may that.
		return time.Time{}, errors.New("the feed answered with a web page")
	}
	return http.ParseTime(response.Header.Get("Date"))
}

const (
	// witnesses is how many signers must say the same, so that one of them is honest.
	witnesses = 3
	// witnessTimeout is how long they have to say it.
	witnessTimeout = 2 * time.Second
)

// Lead is how far the signers' clocks are ahead of this one.
type Lead struct {
	// By is the third least lead, or if fewer answer, the most.
	//
	// SECURITY: two signers cannot make it too low while an honest one answers, nor too high while three do.
	By time.Duration
	// AtLeast is the third greatest, which two signers can never make too high.
	AtLeast time.Duration
	// IsWitnessed means that three signers answered, or all if fewer are listed. One of them is then honest.
	IsWitnessed bool
}

// Lead asks the signers for the time. If too few answer, the nodes of some ledgers can raise By too.
func (r Reader) Lead(ctx context.Context, signers []string, ledgers ...*ethrpc.Nodes) (lead Lead) {
	leads := witnessed(ctx, signers, func(ctx context.Context, url string) (time.Duration, bool) {
		theirs, err := r.Time(ctx, url)
		return max(time.Until(theirs), 0), err == nil
	}, func(leads []time.Duration) bool { return len(leads) >= witnesses && leads[witnesses-1] == 0 })
	if len(leads) > 0 {
		lead.By, lead.IsWitnessed = leads[min(len(leads), witnesses)-1], len(leads) >= min(len(distinct(signers)), witnesses)
	}
	if len(leads) >= witnesses {
		lead.AtLeast = leads[len(leads)-witnesses]
	}
	if !lead.IsWitnessed {
		lead.By = max(lead.By, ethrpc.Lead(ctx, ledgers...))
	}
	return lead
}

func distinct(signers []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(signers)))
}

// witnessed returns the signers' claims in ascending order, once they are enough or no more can be expected.
func witnessed[T cmp.Ordered](ctx context.Context, signers []string, ask func(context.Context, string) (T, bool), isEnough func([]T) bool) (made []T) {
	signers = distinct(signers)
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	claims := make(chan *T, len(signers))
	for _, url := range signers {
		go func() {
			if claim, ok := ask(ctx, url); ok {
				claims <- &claim
			} else {
				claims <- nil
			}
		}()
	}
	for range signers {
		if claim := <-claims; claim != nil {
			made = append(made, *claim)
		}
		if slices.Sort(made); isEnough(made) {
			break
		}
	}
	return made
}

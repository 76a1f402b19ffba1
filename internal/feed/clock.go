package feed

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Time returns the time by the clock of the signer at baseURL, which is the date of any of its replies.
func (r Reader) Time(ctx context.Context, baseURL string) (time.Time, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, strings.TrimSuffix(baseURL, "/")+protocol.FeedPath(protocol.Deposits), nil)
	if err != nil {
		return time.Time{}, err
	}
	response, err := cmp.Or(r.client, defaultClient).Do(request)
	if err != nil {
		return time.Time{}, truncatedError{err}
	}
	defer response.Body.Close()
	return http.ParseTime(response.Header.Get("Date"))
}

const (
	// witnesses is how many signers must say the same, so that one of them is honest.
	witnesses = 3
	// witnessTimeout is how long they have to say it.
	witnessTimeout = 2 * time.Second
)

// Lead returns how far the signers' clocks are ahead of this one: the third least, or if fewer answer, the most.
//
// SECURITY: two signers cannot make it too low while an honest one answers, nor too high while three do.
func (r Reader) Lead(ctx context.Context, signers []string) time.Duration {
	leads := witnessed(ctx, signers, func(ctx context.Context, url string) (time.Duration, bool) {
		theirs, err := r.Time(ctx, url)
		return max(time.Until(theirs), 0), err == nil
	}, func(leads []time.Duration) bool { return len(leads) >= witnesses && leads[witnesses-1] == 0 })
	if len(leads) == 0 {
		return 0
	}
	return leads[min(len(leads), witnesses)-1]
}

// ConfirmHead reports whether a block is the newest of its ledger for three signers that are signing.
func (r Reader) ConfirmHead(ctx context.Context, signers []string, side protocol.Side, block common.Hash) bool {
	isEnough := func(heads []uint64) bool { return len(heads) >= witnesses }
	return isEnough(witnessed(ctx, signers, func(ctx context.Context, url string) (uint64, bool) {
		page, err := r.Fetch(ctx, url, side.Outbound(), protocol.FeedQuery{After: math.MaxInt64}, 0)
		return page.Head, err == nil && page.HeadHash == block && page.State != protocol.Abstaining && page.State != protocol.Halted
	}, isEnough))
}

// witnessed returns the signers' claims in ascending order, once they are enough or no more can be expected.
func witnessed[T cmp.Ordered](ctx context.Context, signers []string, ask func(context.Context, string) (T, bool), isEnough func([]T) bool) (made []T) {
	signers = slices.Compact(slices.Sorted(slices.Values(signers)))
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

package feed

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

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

// Package feed fetches a signer's published checkpoints. Nothing that it returns is verified:
// a signer may be lying, and the caller checks each signature.
package feed

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"trestle.example/trestle/protocol"
)

const (
	maxPageBytes   = 256 << 10 // twice a full page
	maxHeaderBytes = 16 << 10
	// maxQuoted bounds an error that may quote the reply, or a liar could fill its readers' logs.
	maxQuoted = 300
	// replyGrace is how long a signer may take beyond the wait that it was asked for.
	replyGrace = 3 * time.Second
)

// A liar must not be able to send its readers to another server.
var client = &http.Client{
	Transport:     transport(),
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func transport() http.RoundTripper {
	limited := http.DefaultTransport.(*http.Transport).Clone()
	limited.MaxResponseHeaderBytes = maxHeaderBytes
	return limited
}

// brief is an error whose text is cut short.
type brief struct{ error }

func (b brief) Error() string { return fmt.Sprintf("%.*s", maxQuoted, b.error.Error()) }
func (b brief) Unwrap() error { return b.error }

// Fetch asks the signer at baseURL for the checkpoints whose Total exceeds after,
// and lets it wait that long for one to exist.
func Fetch(
	ctx context.Context, baseURL string, direction protocol.Direction, after uint64, wait time.Duration,
) (protocol.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, wait+replyGrace)
	defer cancel()
	query := url.Values{"after": {strconv.FormatUint(after, 10)}, "wait": {wait.String()}}
	address := strings.TrimSuffix(baseURL, "/") + protocol.FeedPath(direction) + "?" + query.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return protocol.Page{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return protocol.Page{}, brief{err}
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return protocol.Page{}, fmt.Errorf("the signer answered with status %d", response.StatusCode)
	}
	return Decode(response.Body)
}

// Decode reads one page, of bounded size.
func Decode(body io.Reader) (page protocol.Page, err error) {
	text, err := io.ReadAll(io.LimitReader(body, maxPageBytes))
	if err != nil {
		return page, fmt.Errorf("read the signer's reply: %w", brief{err})
	}
	if err := json.Unmarshal(text, &page); err != nil {
		return protocol.Page{}, fmt.Errorf("decode the signer's reply: %w", brief{err})
	}
	if len(page.Checkpoints) > protocol.MaxPageSize {
		return protocol.Page{}, fmt.Errorf("the signer sent %d checkpoints in one page", len(page.Checkpoints))
	}
	return page, nil
}

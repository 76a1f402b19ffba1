// Package feed fetches a signer's published checkpoints. A signer may be dishonest, so the caller must check each signature
// with protocol.Leg.Verify.
package feed

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"trestle.example/trestle/internal/plumbing/outbound"
	"trestle.example/trestle/protocol"
)

const (
	maxPageBytes   = 384 << 10 // twice a full page
	maxHeaderBytes = 16 << 10
	// maxQuoted bounds an error that may quote the reply, so that a dishonest signer cannot fill its readers' logs.
	maxQuoted = 300
	// replyGrace is how long a signer may take beyond the wait that it was asked for.
	replyGrace = 3 * time.Second
)

// CheckURLs validates a configuration's list of feeds.
func CheckURLs(signers []string) error {
	if len(signers) == 0 {
		return errors.New("signers must list the signers' feeds")
	}
	for i, signer := range signers {
		// A feed is public, and its URL goes into logs and metrics.
		parsed, err := url.Parse(signer)
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || parsed.User != nil {
			return fmt.Errorf("entry %d of signers must be an http or https URL, with no password in it", i+1)
		}
	}
	return nil
}

// Reader fetches from feeds. The zero Reader trusts the system's certificate authorities.
type Reader struct{ client *http.Client }

// NewReader returns a reader that trusts the system's certificate authorities, and those in caFile if one is named.
func NewReader(caFile string) (Reader, error) {
	if caFile == "" {
		return Reader{}, nil
	}
	authorities, err := os.ReadFile(caFile)
	if err != nil {
		return Reader{}, fmt.Errorf("read signers_ca: %w", err)
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	if !roots.AppendCertsFromPEM(authorities) {
		return Reader{}, fmt.Errorf("signers_ca: %s holds no PEM certificate", caFile)
	}
	return Reader{newHTTPClient(roots)}, nil
}

var defaultClient = newHTTPClient(nil)

func newHTTPClient(roots *x509.CertPool) *http.Client {
	return outbound.NewClient(outbound.PingOften, func(t *http.Transport) {
		t.MaxResponseHeaderBytes, t.TLSClientConfig = maxHeaderBytes, &tls.Config{RootCAs: roots}
		t.MaxIdleConnsPerHost = len(protocol.Directions) * protocol.MaxRoutes // Each has a request waiting.
	})
}

// truncatedError is an error whose text is cut short.
type truncatedError struct{ error }

func (b truncatedError) Error() string { return fmt.Sprintf("%.*s", maxQuoted, b.error.Error()) }
func (b truncatedError) Unwrap() error { return b.error }

// ParseQuery reads the parameters of a request to a feed, as Fetch writes them.
func ParseQuery(values url.Values) (query protocol.FeedQuery, wait time.Duration, err error) {
	if query.After, err = strconv.ParseUint(cmp.Or(values.Get("after"), "0"), 10, 64); err != nil {
		return query, 0, errors.New("after must be a whole number")
	}
	if wait, err = time.ParseDuration(cmp.Or(values.Get("wait"), "0s")); err != nil {
		return query, 0, errors.New("wait must be a duration, such as 2s")
	}
	if query.Beyond, err = parseCounts(values, "beyond"); err != nil {
		return query, 0, err
	}
	query.Lanes, err = parseCounts(values, "lanes")
	return query, wait, err
}

// parseCounts reads a count for each lane, or returns nil if the parameter is absent.
func parseCounts(values url.Values, name string) (counts *[protocol.Lanes]uint64, err error) {
	if values.Has(name) {
		counts = new([protocol.Lanes]uint64)
		texts := strings.SplitN(values.Get(name), ",", protocol.Lanes)
		for lane, text := range texts {
			if counts[lane], err = strconv.ParseUint(text, 10, 64); err != nil || len(texts) != protocol.Lanes {
				return nil, fmt.Errorf("%s must be three whole numbers, such as 980,0,0", name)
			}
		}
	}
	return counts, nil
}

// Fetch asks the signer at baseURL for the checkpoints that a query selects. If there is none, the signer may hold the
// request for up to wait (long polling).
func (r Reader) Fetch(
	ctx context.Context, baseURL string, direction protocol.Direction, query protocol.FeedQuery, wait time.Duration,
) (protocol.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, wait+replyGrace)
	defer cancel()
	values := url.Values{"after": {strconv.FormatUint(query.After, 10)}, "wait": {wait.String()}}
	for name, counts := range map[string]*[protocol.Lanes]uint64{"beyond": query.Beyond, "lanes": query.Lanes} {
		if counts != nil {
			values.Set(name, fmt.Sprintf("%d,%d,%d", counts[0], counts[1], counts[2]))
		}
	}
	address := strings.TrimSuffix(baseURL, "/") + protocol.FeedPath(direction) + "?" + values.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return protocol.Page{}, err
	}
	response, err := cmp.Or(r.client, defaultClient).Do(request)
	if err != nil {
		return protocol.Page{}, truncatedError{err}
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
		return page, fmt.Errorf("read the signer's reply: %w", truncatedError{err})
	}
	if err := json.Unmarshal(text, &page); err != nil {
		return protocol.Page{}, fmt.Errorf("decode the signer's reply: %w", truncatedError{err})
	}
	if len(page.Checkpoints) > protocol.MaxPageSize || len(page.LaneCheckpoints) > protocol.Lanes*protocol.MaxLanePageSize {
		return protocol.Page{}, fmt.Errorf("the signer sent %d checkpoints in one page", len(page.Checkpoints)+len(page.LaneCheckpoints))
	}
	return page, nil
}

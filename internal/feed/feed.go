// Package feed fetches a signer's published checkpoints. Nothing that it returns is verified:
// a signer may be lying, and the caller checks each signature.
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
	return Reader{trusting(roots)}, nil
}

var public = trusting(nil)

func trusting(roots *x509.CertPool) *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxResponseHeaderBytes = maxHeaderBytes
	transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	return &http.Client{
		Transport: transport,
		// A liar must not be able to send its readers to another server.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// brief is an error whose text is cut short.
type brief struct{ error }

func (b brief) Error() string { return fmt.Sprintf("%.*s", maxQuoted, b.error.Error()) }
func (b brief) Unwrap() error { return b.error }

// Fetch asks the signer at baseURL for the checkpoints whose Total exceeds after,
// and lets it wait that long for one to exist.
func (r Reader) Fetch(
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
	response, err := cmp.Or(r.client, public).Do(request)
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

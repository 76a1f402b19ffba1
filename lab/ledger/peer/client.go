// Package peer is what nodes say to validators, over HTTP: entries stream out, transactions go in.
//
// A node talks to all the validators at once, and never has to know which one leads. It takes each entry
// from whichever delivers it first, so a silent validator costs no timeout.
package peer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
)

const (
	// genesisHeader names the caller's block 0, so that a node of another ledger is turned away.
	genesisHeader = "Trestle-Genesis"
	// validatorHeader names the validator that the caller means to reach.
	validatorHeader = "Trestle-Validator"

	maxMessageSize = 1 << 30 // a deep reorg of full blocks
	requestTimeout = 5 * time.Second
	retryInterval  = 200 * time.Millisecond
)

// Client calls one validator.
type Client struct {
	ID     string
	url    string
	header http.Header
	http   *http.Client
}

// NewClient returns a client of the server at url, which sends header with every request.
func NewClient(id, url string, header http.Header) *Client {
	return &Client{ID: id, url: url, header: header, http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4}}}
}

// Dial returns a client of a validator's peer port, for a node whose block 0 is genesis.
func Dial(id, address string, genesis fmt.Stringer) *Client {
	return NewClient(id, "http://"+address, http.Header{genesisHeader: {genesis.String()}, validatorHeader: {id}})
}

// Close drops the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Place is how far a node has come: its last entry, and the head that this left.
type Place struct {
	Seq  uint64
	Head common.Hash
}

// Confirmation is the word of a leader that a majority has just confirmed.
type Confirmation struct {
	Seq uint64 // the log's last entry
	// Astray says that the log has never been at the place that the leader was asked about.
	Astray bool
}

// Confirm fails unless this validator leads and a majority still says so.
func (c *Client) Confirm(ctx context.Context, place Place) (confirmation Confirmation, err error) {
	request, err := rlp.EncodeToBytes(place)
	if err == nil {
		err = c.call(ctx, "/confirmed", request, &confirmation)
	}
	return confirmation, err
}

// Position returns the end of the validator's Raft log, whether or not it is taking part in Raft yet.
func (c *Client) Position(ctx context.Context) (position Position, err error) {
	return position, c.call(ctx, "/position", nil, &position)
}

// Clock returns the time by the validator's own clock.
func (c *Client) Clock(ctx context.Context) (time.Time, error) {
	var ns uint64
	err := c.call(ctx, "/clock", nil, &ns)
	return time.Unix(0, int64(ns)), err
}

// Position is where a validator's Raft state stands.
type Position struct {
	Term         uint64
	LastLogTerm  uint64
	LastLogIndex uint64
}

func (c *Client) call(ctx context.Context, path string, request []byte, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, err := c.open(ctx, path, request)
	if err != nil {
		return err
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, maxMessageSize))
	if err != nil {
		return err
	}
	return rlp.DecodeBytes(data, reply)
}

func (c *Client) open(ctx context.Context, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = c.header.Clone()
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // the status alone will do otherwise
		return nil, fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(reason)))
	}
	return response.Body, nil
}

// Pause waits before another attempt, and reports whether to make one.
func Pause(ctx context.Context) bool {
	// Not service.Sleep: the checker reads its feed through this package, and may link none of the services' code.
	wait, cancel := context.WithTimeout(ctx, retryInterval)
	defer cancel()
	<-wait.Done()
	return ctx.Err() == nil
}

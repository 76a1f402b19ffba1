// Package wallet gives a browser a funded account on a lab network, with nothing to install.
//
// It does what a wallet extension does, from a proxy in front of the API: it adds a provider to the page, signs
// what that asks for, and passes other calls to a node. So the web app has no test mode, and trestle holds no key.
// It signs without asking, which suits play money alone.
package wallet

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

//go:embed provider.js
var provider string

const maxRequestBytes = 1 << 20

func newHandler(ctx context.Context, plan *network.Plan, keyName string) (http.Handler, error) {
	key, err := plan.Key(keyName)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	chainIDs, validators := []string{hexutil.EncodeUint64(plan.Deployment().Ashgrove.ChainID)}, []network.Member{plan.Validators(protocol.Ashgrove)[0]}
	for _, route := range plan.Routes() {
		chainIDs, validators = append(chainIDs, hexutil.EncodeUint64(route.Deployment().Brindle.ChainID)), append(validators, route.Validators(protocol.Brindle)[0])
	}
	for i, validator := range validators {
		node, err := ethclient.DialContext(ctx, validator.URL())
		if err != nil {
			return nil, err
		}
		signing := rpc.NewServer()
		if err := signing.RegisterName("eth", &signer{key: key, node: node}); err != nil {
			return nil, err
		}
		mux.Handle("POST /test-wallet/"+chainIDs[i], route(signing, proxyTo(validator)))
	}
	mux.HandleFunc("GET /test-wallet.js", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/javascript")
		fmt.Fprintf(w, "const account = '%s', chainIds = ['%s']\n%s",
			crypto.PubkeyToAddress(key.PublicKey), strings.Join(chainIDs, "', '"), provider)
	})

	api := plan.WithRole(network.API)[0]
	mux.Handle("GET /{$}", withProvider(proxyTo(api)))
	mux.Handle("/", proxyTo(api))
	return http.NewCrossOriginProtection().Handler(mux), nil
}

func proxyTo(m network.Member) *httputil.ReverseProxy {
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: m.Address(network.PublicPort)})
			if m.IsNode() {
				r.Out.URL.Path = "/"
			}
		},
		// Visitors are invited to kill processes, and each request would otherwise be logged.
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
}

// route gives the wallet the calls that need its key, and the node the rest.
func route(wallet, node http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var call struct{ Method string }
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
		if err == nil {
			err = json.Unmarshal(body, &call)
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		switch {
		case err != nil:
			http.Error(w, err.Error(), http.StatusBadRequest)
		case call.Method == "eth_sendTransaction" || call.Method == "eth_signTypedData_v4":
			wallet.ServeHTTP(w, r)
		default:
			node.ServeHTTP(w, r)
		}
	}
}

// withProvider adds the wallet's script to the page, ahead of the app's own.
func withProvider(page *httputil.ReverseProxy) http.HandlerFunc {
	page.ModifyResponse = func(response *http.Response) error {
		defer response.Body.Close()
		html, err := io.ReadAll(response.Body)
		html = bytes.Replace(html, []byte("<script"), []byte(`<script type="module" src="/test-wallet.js"></script><script`), 1)
		response.Body = io.NopCloser(bytes.NewReader(html))
		response.Header.Del("Content-Length")
		response.Header.Del("ETag")
		return err
	}
	return func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Accept-Encoding") // The transport then unpacks the page.
		page.ServeHTTP(w, r)
	}
}

// Package web holds the built web app, so that serving it needs neither Node nor any file.
// Its source is in src, and `make web` rebuilds dist.
package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"
	"mime"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

//go:embed dist
var dist embed.FS

// basePolicy matters because the page asks a wallet to move money: it runs only its own code, and in nobody's frame.
const basePolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; object-src 'none'"

// End is what the app needs to know of one ledger.
type End struct {
	protocol.End
	// RPC lists the public nodes that the app gives to a wallet which does not know the ledger.
	RPC []string `json:"rpc,omitempty"`
}

// Route is one route of the network.
type Route struct {
	Name     string `json:"name"`
	Ashgrove End    `json:"ashgrove"`
	Brindle  End    `json:"brindle"`
}

// Site is where the app sends money. It opens on its Route, and the visitor may choose another of Routes.
type Site struct {
	Route
	Home   string  `json:"home"`
	Routes []Route `json:"routes"`
}

// Register serves the app at the root of mux, with the deployment.json that tells it where to send money. It leaves every
// other path alone. It calls site once, at the first request for that file.
func Register(mux *http.ServeMux, site func() Site, gateways Gateways) {
	policy := strings.Join(append([]string{basePolicy + "; connect-src 'self'"}, gateways.sources()...), " ")
	deployment := sync.OnceValue(func() http.HandlerFunc {
		file := struct {
			Site
			Gateway Gateways `json:"gateway,omitempty"`
		}{site(), gateways}
		return serve("deployment.json", must.Get(json.MarshalIndent(file, "", "  ")), policy)
	})
	mux.HandleFunc("GET /deployment.json", func(w http.ResponseWriter, r *http.Request) { deployment()(w, r) })
	mux.Handle("GET /{$}", serveBuilt("index.html", policy))
	for _, name := range []string{"app.js", "app.css", "icon.svg"} {
		mux.Handle("GET /"+name, serveBuilt(name, policy))
	}
}

func serveBuilt(name, policy string) http.HandlerFunc {
	plain, err := dist.ReadFile("dist/" + name)
	if err != nil {
		panic(fmt.Sprintf("the web app was built without %s", name))
	}
	return serve(name, plain, policy)
}

func serve(name string, plain []byte, policy string) http.HandlerFunc {
	tag := fmt.Sprintf(`W/"%x"`, sha256.Sum256(plain))
	packed := sync.OnceValue(func() []byte {
		var buffer bytes.Buffer
		writer := gzip.NewWriter(&buffer)
		_, _ = writer.Write(plain) // A buffer takes everything.
		_ = writer.Close()
		return buffer.Bytes()
	})
	return func(w http.ResponseWriter, r *http.Request) {
		header, body := w.Header(), plain
		header.Set("Content-Type", mime.TypeByExtension(path.Ext(name)))
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-cache") // so that an upgrade of the API brings its app along
		header.Set("ETag", tag)
		header.Add("Vary", "Accept-Encoding")
		if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
			header.Set("Content-Encoding", "gzip")
			body = packed()
		}
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(body))
	}
}

Status: fixed
Test: go test ./client -count 1 -run '^(TestLinksNoServerAndNoMetrics)$'

# Importing the Go client exposed the program's command line

**How it showed.** `client` linked pprof and expvar, which register on the default HTTP mux. An integrator that served that mux
published its command line, password included. After the first fix, importing `client/relay` still did.

**Cause.** Relaying runs the coordinator's code, which links `internal/plumbing/service` and Prometheus, and Prometheus imports expvar.

**Fix.** `client` links neither. Nor does `client/relay`: what serves HTTP has moved from `internal/plumbing/service` to `internal/plumbing/daemon`, and the
coordinator takes its metrics through an interface.

**Test.** It lists the dependencies of every package that another module can import. It failed while `client/relay` linked Prometheus.

**Cost.** `Client.Relay` is now `relay.Deliver`.

**Tried against it.** A handler cannot be taken off the default mux, so nothing short of not linking it would do. A second reading found
that making the package internal had taken relaying from Go programs, and gave it back.

Status: fixed
Test: go test ./client -count 1 -run '^(TestLinksNoServerAndNoMetrics)$'

# Importing the Go client exposed the program's command line

**How it showed.** `client` linked pprof and expvar, which register on the default HTTP mux. An integrator that served that mux
published its command line, password included. After the first fix, importing `client/relay` still did.

**Cause.** Relaying runs the coordinator's code, which links `internal/service` and Prometheus, and Prometheus imports expvar.

**Fix.** `client` links neither. Relaying has moved to `internal/relay`, which other modules cannot import, and remains available as
`trestle relay`.

**Test.** It lists the dependencies of every package that another module can import. It fails while `client/relay` exists.

**Cost.** Go programs can no longer relay in their own process.

**Tried against it.** A handler cannot be taken off the default mux, so nothing short of not linking it would do.

// Package gatewayload has only benchmarks. They time the acknowledgements of real gateways on PostgreSQL, and take any release's programs:
//
//	go test -C lab ./gatewayload -bench . -benchtime 1x -timeout 2h -bin ../../bin
//
// They need Linux, about 24 idle cores, 30 GB of disk and 256 ports from -port. journal/gateway-way-in.md has results.
package gatewayload
